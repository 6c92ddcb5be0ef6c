package dev.decant.node.fence;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import dev.decant.bulk.NodeFence;
import dev.decant.node.internals.EchoQuery;
import dev.decant.node.internals.Patches;
import dev.decant.protocol.port.Unavailable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.cassandra.concurrent.ExecutorFactory;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Makes this node's fence, and keeps it whole. Nodes tell each other whom they have fenced, and each adds what it hears: so a
 * mover's call reaches all nodes of the site, and a node that has lost its disk gets its fence back before it is open.
 */
public final class FenceKeeper implements NodeFence {
    private static final EchoQuery FENCES = new EchoQuery("decant.fences");
    private static final long TICK_MILLIS = 250;

    /** @param isSure false from a node that may have lost its markers, and from one of an earlier release, which sends nothing */
    private record Fences(boolean isSure, Set<String> sites) {
        private static final String SURE = "sure";

        static Fences of(byte[] bytes) {
            List<String> lines = List.of(new String(bytes, UTF_8).split("\n", -1));
            return new Fences(lines.get(0).equals(SURE), Set.copyOf(lines.subList(1, lines.size())));
        }

        byte[] bytes() {
            List<String> lines = new ArrayList<>(sites);
            lines.add(0, isSure ? SURE : "unsure");
            return String.join("\n", lines).getBytes(UTF_8);
        }
    }

    private final RetiredSites retired;
    private final List<InetAddressAndPort> neighbours;
    private final Map<InetAddressAndPort, String> peers;
    private final FenceInquiry<InetAddressAndPort> inquiry;
    private final FenceCopy copy;
    private final Set<InetAddressAndPort> beingAsked = ConcurrentHashMap.newKeySet();
    private volatile boolean isSure;
    private volatile BooleanSupplier isToldToGoOn = () -> false;

    /** Call it before the node listens. */
    public FenceKeeper(
            RetiredSites retired,
            List<InetAddressAndPort> neighbours,
            List<InetAddressAndPort> distant,
            Path runDir,
            boolean isDiskIntact)
            throws IOException {
        this.retired = retired;
        this.neighbours = neighbours;
        this.peers = Stream.concat(neighbours.stream(), distant.stream()).collect(toMap(it -> it, retired::siteOf));
        this.inquiry = new FenceInquiry<>(retired.ownSite(), peers);
        this.copy = new FenceCopy(runDir, isDiskIntact, Set.copyOf(peers.values()));
        this.isSure = isDiskIntact;
        FENCES.answerLaterWith(
                (from, question) -> confirm(Fences.of(question).sites()).thenApply(Fences::bytes));
        Patches.finishStreamsWith(retired.arrivals()::letIn);
        RetiredSiteFilter.install(this::isShutOut, retired::contains);
    }

    /** Once the node gossips. */
    public void start() {
        ScheduledExecutorService thread =
                ExecutorFactory.Global.executorFactory().scheduled(false, "Fence");
        thread.scheduleWithFixedDelay(this::tick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
        thread.scheduleWithFixedDelay(new SchemaPuller(this::isShutOut), 1, 1, TimeUnit.SECONDS);
    }

    /** Or a node that is told to catch up without a site that is down would stay shut to those that are up. */
    public void passOverSilentSitesIf(BooleanSupplier isToldToGoOn) {
        this.isToldToGoOn = isToldToGoOn;
    }

    /** It then has the schema of every replica that it depends on. */
    public void caughtUp() {
        isSure = true;
    }

    @Override
    public void fence(List<String> sites) {
        confirm(Set.copyOf(sites)).join();
        Map<InetAddressAndPort, CompletableFuture<Optional<Fences>>> answers =
                neighbours.stream().collect(toMap(it -> it, this::exchange));
        List<InetAddressAndPort> unfenced = answers.entrySet().stream()
                .filter(answer -> answer.getValue()
                        .join()
                        .filter(it -> it.sites().containsAll(sites))
                        .isEmpty())
                .map(Map.Entry::getKey)
                .toList();
        if (!retired.names().containsAll(sites)) {
            throw new Unavailable("this node is in one of the sites " + sites);
        }
        if (!unfenced.isEmpty()) {
            throw new Unavailable("nodes " + unfenced + " are down, or run an earlier release");
        }
    }

    /** Adds these, and gives all of this node's fences once nothing more can come through them. */
    private CompletableFuture<Fences> confirm(Set<String> sites) {
        return retired.add(sites).thenCompose(added -> {
            Fences own = own();
            copy.add(own.sites());
            return retired.arrivals().endOfThoseFromRetiredSites().thenApply(ended -> own);
        });
    }

    /** A member that the configuration lists as no peer is one that an operator has given up. */
    private boolean isShutOut(InetAddressAndPort peer) {
        if (!peers.containsKey(peer) && retired.isMember(peer)) {
            return !peer.equals(FBUtilities.getBroadcastAddressAndPort());
        }
        return retired.contains(peer) || (!isSure && !retired.siteOf(peer).equals(retired.ownSite()));
    }

    void tick() {
        // A marker may have come with the schema, or a keyspace from someone who did not know of it.
        retired.add(copy.sites()).exceptionally(triedAgainNextTime -> null).join();
        copy.add(retired.names());
        if (isSure || !retired.names().containsAll(copy.sites())) {
            return;
        }
        if (inquiry.isOver(retired.names())) {
            isSure = true;
            return;
        }
        peers.keySet().stream().filter(beingAsked::add).forEach(this::inquireOf);
    }

    private void inquireOf(InetAddressAndPort peer) {
        exchange(peer)
                .thenAccept(answer -> {
                    if (answer.isPresent() || (isToldToGoOn.getAsBoolean() && !neighbours.contains(peer))) {
                        inquiry.heard(peer, answer.filter(Fences::isSure).isPresent());
                    }
                })
                .whenComplete((heard, failure) -> beingAsked.remove(peer));
    }

    private CompletableFuture<Optional<Fences>> exchange(InetAddressAndPort peer) {
        return FENCES.askAnyRelease(peer, own().bytes())
                .thenApply(answer -> answer.map(Fences::of))
                .thenCompose(answer ->
                        retired.add(answer.map(Fences::sites).orElse(Set.of())).thenApply(added -> answer));
    }

    private Fences own() {
        return new Fences(isSure, retired.names());
    }
}
