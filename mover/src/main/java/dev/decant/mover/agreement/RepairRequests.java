package dev.decant.mover.agreement;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Repairs as an operator meets them. A mover of the site where one was asked for carries it out. */
public final class RepairRequests {
    /** Its code is its row's stamp, so a repair that any mover has finished is done. */
    public enum State implements Coded {
        RUNNING(1),
        FAILED(2),
        DONE(3);

        private final int code;

        State(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * A repair that has not ended.
     *
     * @param tables sorted; absent for all
     */
    record Open(String id, Optional<List<String>> tables) {
        MetadataRow toRow() {
            return new MetadataRow(
                    id,
                    1,
                    RecordCodec.out()
                            .optional(tables, (out, names) -> out.list(names, RecordCodec.Out::text))
                            .seal());
        }

        /** What the names of all its tables begin with. */
        String commonPrefix() {
            List<String> names = tables.filter(it -> !it.isEmpty()).orElse(List.of(""));
            String first = names.get(0);
            int differ = Arrays.mismatch(
                    first.toCharArray(), names.get(names.size() - 1).toCharArray());
            return differ < 0 ? first : first.substring(0, differ);
        }

        static Open of(MetadataRow row) {
            return RecordCodec.read(
                    row.value(), in -> new Open(row.key(), in.optional(it -> it.list(RecordCodec.In::text))));
        }
    }

    static final MetadataPartition OPEN = MetadataPartition.ofSite("repairs");
    static final MetadataPartition STATES = MetadataPartition.everywhere("repair-states");

    private final Ports ports;
    private final Settings settings;
    private final Catalog catalog;
    private final AgreementBoard agreement;

    public RepairRequests(Ports ports, Settings settings, Catalog catalog, AgreementBoard agreement) {
        this.agreement = agreement;
        this.ports = ports;
        this.settings = settings;
        this.catalog = catalog;
    }

    /** Of all tables if none are named. A name covers its deleted tables that are retained. Gives the repair's id. */
    public CompletableFuture<String> start(Optional<List<String>> tables) {
        Open open = new Open(
                OrderRank.newId(ports.loop()),
                tables.map(names -> names.stream().distinct().sorted().toList()));
        return Async.forEach(
                        open.tables().orElse(List.of()),
                        settings.limits().catalogCalls(),
                        table -> catalog.load(table)
                                .thenApply(facts -> facts.current()
                                        .or(() -> facts.retained().findAny())
                                        .orElseThrow(() -> RequestRefused.noTable(table))))
                .thenCompose(known -> RepairAdoption.share(ports, settings.site(), open))
                .thenCompose(shared -> ports.metadata().write(STATES, List.of(lineOf(open, State.RUNNING))))
                .thenCompose(written -> ports.metadata().write(OPEN, List.of(open.toRow())))
                .thenApply(written -> open.id());
    }

    /** A repair counts as unknown unless the names of all its tables begin with the prefix. */
    public CompletableFuture<State> status(String id, String prefix) {
        if (!OrderRank.isId(id)) {
            return CompletableFuture.failedFuture(unknown(id));
        }
        return MetadataReads.line(ports, STATES, id)
                .thenCompose(here ->
                        here.filter(row -> stateOf(row) != State.RUNNING).isPresent()
                                ? CompletableFuture.completedFuture(here)
                                : askWhereItRuns(id, here))
                .thenApply(row -> stateOf(
                        row.filter(it -> prefixOf(it).startsWith(prefix)).orElseThrow(() -> unknown(id))));
    }

    /** Other sites are asked only about a repair that is not open here: during a cut, asking them takes seconds. */
    private CompletableFuture<Optional<MetadataRow>> askWhereItRuns(String id, Optional<MetadataRow> here) {
        return MetadataReads.line(ports, OPEN, id)
                .thenCompose(open -> open.isPresent()
                        ? CompletableFuture.completedFuture(here)
                        : MetadataReads.line((from, limit) -> ports.metadata().settle(STATES, from, limit), id)
                                .exceptionally(cutOff -> here));
    }

    /** By placement, and by the cluster's clocks. */
    public CompletableFuture<Map<String, RepairWatermark>> agreement() {
        return agreement(Optional.empty());
    }

    /** @param askedAt what the asker's clock showed before it asked. The times then hold by that clock too */
    public CompletableFuture<Map<String, RepairWatermark>> agreement(Optional<Instant> askedAt) {
        return agreement.ofAllSites(askedAt);
    }

    /** For one site's writes, in all placements. */
    public CompletableFuture<RepairWatermark> agreementOf(String site, Optional<Instant> askedAt) {
        return agreement.ofSite(site, askedAt).thenApply(all -> RepairWatermark.ofAll(all.values().stream()));
    }

    /** Whether this site's writes, to any placement, are far ahead of their repair. */
    public CompletableFuture<Boolean> hasBacklog() {
        return agreement.hasBacklog();
    }

    static CompletableFuture<Boolean> hasEnded(Ports ports, String id) {
        return MetadataReads.line(ports, STATES, id)
                .thenApply(state ->
                        state.filter(it -> it.stamp() != State.RUNNING.code()).isPresent());
    }

    static MetadataRow lineOf(Open repair, State state) {
        return new MetadataRow(
                repair.id(),
                state.code(),
                RecordCodec.out().text(repair.commonPrefix()).seal());
    }

    private static State stateOf(MetadataRow row) {
        return RecordCodec.read(row.value(), in -> {
            in.text();
            return Coded.of(State.class, row.stamp());
        });
    }

    private static String prefixOf(MetadataRow row) {
        return RecordCodec.read(row.value(), RecordCodec.In::text);
    }

    private static RequestRefused unknown(String id) {
        return new RequestRefused(RequestRefused.Kind.NOT_FOUND, "repair-not-found", "there is no repair " + id);
    }
}
