package dev.decant.node.fence;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import dev.decant.bulk.NodeFence;
import dev.decant.node.fence.FenceInquiry.Knowledge;
import dev.decant.node.internals.EchoQuery;
import dev.decant.node.internals.Patches;
import dev.decant.protocol.port.Unavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.cassandra.concurrent.ExecutorFactory;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.NoSpamLogger;
import org.slf4j.LoggerFactory;

/**
 * Makes this node's fence, and keeps it whole. Nodes tell each other whom they have fenced, and each adds what it hears: so a
 * mover's call reaches all nodes of the site, and a node that has lost its disk gets its fence back before it is open.
 */
public final class FenceKeeper implements NodeFence {
    private static final EchoQuery FENCES = new EchoQuery("decant.fences");
    private static final NoSpamLogger NOW_AND_THEN =
            NoSpamLogger.getLogger(LoggerFactory.getLogger(FenceKeeper.class), 10, TimeUnit.SECONDS);
    private static final long TICK_MILLIS = 250;

    private record Fences(Knowledge knowledge, Set<String> sites) {
        static Fences of(byte[] bytes) {
            List<String> lines = List.of(new String(bytes, UTF_8).split("\n", -1));
            Knowledge knowledge = Stream.of(Knowledge.values())
                    .filter(it -> it.name().equalsIgnoreCase(lines.get(0)))
                    .findAny()
                    .orElse(Knowledge.UNSURE);
            return new Fences(knowledge, Set.copyOf(lines.subList(1, lines.size())));
        }

        byte[] bytes() {
            List<String> lines = new ArrayList<>(sites);
            lines.add(0, knowledge.name().toLowerCase(Locale.ROOT));
            return String.join("\n", lines).getBytes(UTF_8);
        }
    }

    private final RetiredSites retired;
    private final List<InetAddressAndPort> neighbours;
    private final Map<InetAddressAndPort, String> peers;
    private final FenceInquiry<InetAddressAndPort> inquiry;
    private final FenceCopy copy;
    private final Set<InetAddressAndPort> beingAsked = ConcurrentHashMap.newKeySet();
    private final String run = UUID.randomUUID().toString();
    private volatile boolean isSure;
    private volatile boolean needsWord;
    private volatile BooleanSupplier isToldToGoOn = () -> false;

    /** Call it before the node listens. */
    public FenceKeeper(
            RetiredSites retired,
            List<InetAddressAndPort> neighbours,
            List<InetAddressAndPort> distant,
            FenceCopy copy,
            boolean isDiskIntact,
            boolean holdsCatalog) {
        this.retired = retired;
        this.neighbours = neighbours;
        this.peers = Stream.concat(neighbours.stream(), distant.stream()).collect(toMap(it -> it, retired::siteOf));
        this.inquiry = new FenceInquiry<>(retired.ownSite(), peers);
        this.copy = copy;
        // Nobody can read the catalog before its ring runs.
        this.needsWord = !holdsCatalog;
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

    /** Asks it, and blocks. Such a peer still gossips, but will never give this node a schema or a row. */
    public boolean isFencedBy(InetAddressAndPort peer) {
        return exchange(peer)
                .join()
                .filter(it -> it.sites().contains(retired.ownSite()))
                .isPresent();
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
            throw new Unavailable("nodes " + unfenced + " are down");
        }
    }

    @Override
    public String doubt() {
        return knowledge() == Knowledge.BLANK ? run : "";
    }

    @Override
    public void vouch(String doubt, List<String> sites) {
        confirm(Set.copyOf(sites)).join();
        if (doubt.equals(run)) {
            needsWord = false;
        }
    }

    /** Adds these, and gives all of this node's fences once nothing more can come through them. */
    private CompletableFuture<Fences> confirm(Set<String> sites) {
        // A peer may ask before the first tick.
        return retired.add(copy.sites())
                .thenCompose(noted -> retired.add(sites))
                .thenCompose(added -> {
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
        if (knowledge() == Knowledge.BLANK && inquiry.leavesBlank(retired.names()) && !isToldToGoOn.getAsBoolean()) {
            NOW_AND_THEN.info(
                    "Hearing no other site until a neighbour, a server or a mover of this one says who is retired");
        } else if (inquiry.isOver(retired.names())) {
            isSure = true;
            return;
        }
        peers.keySet().stream().filter(beingAsked::add).forEach(this::inquireOf);
    }

    private void inquireOf(InetAddressAndPort peer) {
        exchange(peer)
                .thenAccept(answer -> {
                    if (answer.isPresent() || (isToldToGoOn.getAsBoolean() && !neighbours.contains(peer))) {
                        inquiry.heard(peer, answer.map(Fences::knowledge).orElse(Knowledge.UNSURE));
                    }
                })
                .whenComplete((heard, failure) -> beingAsked.remove(peer));
    }

    private CompletableFuture<Optional<Fences>> exchange(InetAddressAndPort peer) {
        return FENCES.ask(peer, own().bytes())
                .thenApply(answer -> answer.map(Fences::of))
                .thenCompose(answer ->
                        retired.add(answer.map(Fences::sites).orElse(Set.of())).thenApply(added -> answer));
    }

    private Fences own() {
        return new Fences(knowledge(), retired.names());
    }

    private Knowledge knowledge() {
        if (isSure) {
            return Knowledge.SURE;
        }
        return needsWord ? Knowledge.BLANK : Knowledge.UNSURE;
    }
}
