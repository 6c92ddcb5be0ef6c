package dev.decant.mover.agreement;

import dev.decant.mover.config.EmptiedPlacements;
import dev.decant.mover.config.Placement;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable.Reason;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.call.Call;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import dev.decant.store.transfer.Moment;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where the sites tell each other how far they have come, with no wall clock. Each site keeps posting a <em>beacon</em>: a
 * {@link Moment} by its own catalog nodes' monotonic clocks. Another reads the beacons, <em>then</em> passes a barrier, and echoes
 * them. Any site can tell the age of its own beacon in that echo.
 */
public final class AgreementBoard {

    private static final MetadataPartition BEACONS = MetadataPartition.everywhere("beacons");
    private static final MetadataPartition ECHOES = MetadataPartition.everywhere("echoes");

    /** The writes to a placement that one site acknowledged, as another site, or the same, has them. */
    record Flow(String placement, String from, String to) {
        String key() {
            return placement + " " + from + " " + to;
        }
    }

    /**
     * @param beacons clients can read all of the flow that was acknowledged before any of these
     * @param waitingFor why there are no later ones, or empty
     * @param reason the code of its {@link Reason}
     */
    public record Echo(
            @Tag(1) List<Moment> beacons,
            @Tag(2) String waitingFor,
            @Tag(64) int reason) {
        static final Echo NONE = new Echo(List.of(), "", 0);

        Optional<Duration> ageAt(Moment moment) {
            return beacons.stream().flatMap(it -> moment.since(it).stream()).min(Comparator.naturalOrder());
        }
    }

    private final Ports ports;
    private final Settings settings;
    private final StoreClient store;

    public AgreementBoard(Ports ports, Settings settings, StoreClient store) {
        this.ports = ports;
        this.settings = settings;
        this.store = store;
    }

    /** Some moment during this call, by as many of the clocks as answer soon. */
    private CompletableFuture<Moment> now() {
        return store.directory().group(Group.CATALOG).thenCompose(catalog -> {
            List<Moment.Reading> readings = new ArrayList<>();
            CompletableFuture<Moment> moment = new CompletableFuture<>();
            Runnable end = () -> moment.complete(new Moment(List.copyOf(readings)));
            Async.whenEnded(
                    Async.map(
                            catalog.candidatesIn(settings.site()),
                            holder -> store.quorums()
                                    .peers()
                                    .call(
                                            holder.node(),
                                            TransferCalls.UPTIME,
                                            Call.NOTHING,
                                            store.limits().callTimeout())
                                    .thenAccept(reading -> {
                                        readings.add(reading);
                                        if (readings.size() == 1) {
                                            ports.loop().after(store.limits().retryAfter(), end);
                                        }
                                    })),
                    (all, failure) -> {
                        if (failure != null && readings.isEmpty()) {
                            moment.completeExceptionally(failure);
                        } else {
                            end.run();
                        }
                    });
            return moment;
        });
    }

    CompletableFuture<Void> postBeacon() {
        return now().thenCompose(moment -> replace(BEACONS, settings.site(), last -> moment));
    }

    CompletableFuture<List<Moment>> beacons() {
        return all(BEACONS)
                .thenApply(rows -> rows.stream()
                        .map(it -> Tagged.decode(Moment.class, it.value()))
                        .toList());
    }

    CompletableFuture<Void> echo(Map<Flow, List<Moment>> beacons) {
        return all(ECHOES).thenCompose(rows -> {
            Map<String, Long> stamps = rows.stream().collect(Collectors.toMap(MetadataRow::key, MetadataRow::stamp));
            List<MetadataRow> next = new ArrayList<>();
            beacons.forEach((flow, read) -> next.add(new MetadataRow(
                    flow.key(), stamps.getOrDefault(flow.key(), 0L) + 1, Tagged.encode(new Echo(read, "", 0)))));
            return ports.metadata().write(ECHOES, next);
        });
    }

    CompletableFuture<Void> explain(Flow flow, Throwable failure) {
        String waitingFor = String.valueOf(Async.cause(failure).getMessage());
        return replace(
                ECHOES,
                flow.key(),
                last -> new Echo(
                        last.map(AgreementBoard::echoOf).orElse(Echo.NONE).beacons,
                        waitingFor,
                        Reason.of(failure).code()));
    }

    CompletableFuture<Function<Flow, Echo>> echoes() {
        return all(ECHOES).thenApply(rows -> {
            Map<String, Echo> byKey = rows.stream().collect(Collectors.toMap(MetadataRow::key, AgreementBoard::echoOf));
            return flow -> byKey.getOrDefault(flow.key(), Echo.NONE);
        });
    }

    /** From those sites to every other. A site that is alone still has its old copies to carry from. */
    private Stream<Flow> flows(String placement, List<String> from) {
        List<String> sites = settings.sites();
        return from.stream()
                .flatMap(one -> sites.stream()
                        .filter(other -> sites.size() == 1 || !other.equals(one))
                        .map(other -> new Flow(placement, one, other)));
    }

    public CompletableFuture<Map<String, RepairWatermark>> ofAllSites(Optional<Instant> askedAt) {
        return of(settings::sites, askedAt);
    }

    public CompletableFuture<Map<String, RepairWatermark>> ofSite(String site, Optional<Instant> askedAt) {
        return of(() -> List.of(site), askedAt);
    }

    /** A removed placement is left out, as its ring may be off for good. That is read after the echoes, so they cannot be of its next life. */
    private CompletableFuture<Map<String, RepairWatermark>> of(Supplier<List<String>> from, Optional<Instant> askedAt) {
        return echoes().thenCompose(echoes -> new EmptiedPlacements(ports.metadata(), settings.placements())
                .names()
                .thenCompose(
                        emptied -> settings.ensureSites().thenCompose(sure -> of(from, askedAt, echoes, emptied))));
    }

    /** The time is taken before the age, so that their difference errs on the early side. */
    private CompletableFuture<Map<String, RepairWatermark>> of(
            Supplier<List<String>> from, Optional<Instant> askedAt, Function<Flow, Echo> echoes, Set<String> emptied) {
        long micros = askedAt.map(it -> 1000 * it.toEpochMilli()).orElseGet(store::micros);
        return now().thenApply(now -> {
            Map<String, RepairWatermark> all = new TreeMap<>();
            for (Placement placement : placements()) {
                if (!emptied.contains(placement.name())) {
                    all.put(
                            placement.name(),
                            RepairWatermark.ofAll(flows(placement.name(), from.get())
                                    .map(flow -> watermark(flow, echoes.apply(flow), now, micros))));
                }
            }
            return all;
        });
    }

    private RepairWatermark watermark(Flow flow, Echo echo, Moment now, long micros) {
        Optional<Duration> age = echo.ageAt(now);
        boolean isOverdue = age.filter(
                        it -> it.compareTo(settings.limits().repairRound().multipliedBy(3)) > 0)
                .isPresent();
        return new RepairWatermark(
                age.map(it -> Math.max(0, micros - it.toNanos() / 1000 - 1)).orElse(0L),
                Optional.of(echo.waitingFor)
                        .filter(it -> !it.isEmpty())
                        .or(() -> Optional.of("news from a mover of " + flow.to).filter(it -> isOverdue)),
                age);
    }

    public CompletableFuture<Boolean> hasBacklog() {
        return echoes().thenApply(echoes -> placements().stream()
                .flatMap(it -> flows(it.name(), List.of(settings.site())))
                .map(echoes)
                .anyMatch(echo -> Reason.of(echo.reason) == Reason.BACKLOG));
    }

    List<Placement> placements() {
        return settings.placements().all().stream()
                .filter(it -> !it.groups().isEmpty())
                .toList();
    }

    /** Of two that race either may stay, as each is true by itself. */
    private CompletableFuture<Void> replace(
            MetadataPartition partition, String key, Function<Optional<MetadataRow>, Record> next) {
        return MetadataReads.line(ports, partition, key)
                .thenCompose(last -> ports.metadata()
                        .write(
                                partition,
                                List.of(new MetadataRow(
                                        key,
                                        last.map(MetadataRow::stamp).orElse(0L) + 1,
                                        Tagged.encode(next.apply(last))))));
    }

    private CompletableFuture<List<MetadataRow>> all(MetadataPartition partition) {
        return MetadataReads.all(ports, partition, settings.limits().partitionPageLines());
    }

    private static Echo echoOf(MetadataRow row) {
        return Tagged.decode(Echo.class, row.value());
    }
}
