package dev.decant.mover.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.mover.pacing.BackgroundControl;
import dev.decant.mover.pacing.Pacer;
import dev.decant.protocol.move.RangePass;
import dev.decant.protocol.port.BulkTransfer;
import dev.decant.protocol.port.BulkTransfer.Chunk;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the doubts of a comparison cost, in look-ups and in round trips one after another. */
class RangeCopierTest {
    private static final Storage OLD = new Storage("00", "hot@ring", 1);
    private static final Storage NEW = new Storage("01", "cold@ring", 256);
    private static final List<Key> ONE_IN_EACH_SHARD = IntStream.range(0, NEW.shards())
            .mapToObj(shard -> new Key(NEW.rangeOf(shard).from(), "k"))
            .toList();

    private final Ports ports = new Ports(
            fake(ProtocolLoop.class),
            null,
            fake(RowStore.class),
            fake(BulkTransfer.class),
            null,
            null,
            (event, of, what) -> {});
    private final List<CompletableFuture<List<Row>>> unanswered = new ArrayList<>();
    private final Set<Object> lookedUp = new TreeSet<>();
    private List<Key> lacking = List.of();
    private List<Key> surplus = List.of();

    @Test
    void aCarryLooksUpOnlyWhatItsTargetLacks() {
        lacking = ONE_IN_EACH_SHARD.subList(0, 1);
        surplus = ONE_IN_EACH_SHARD;
        roundTripsOf(RangePass.Kind.CARRY);

        assertThat(lookedUp).containsExactly(lacking.get(0).hash());
    }

    @Test
    void aSweepLooksUpWhatEitherStorageLacks() {
        lacking = ONE_IN_EACH_SHARD.subList(0, 1);
        surplus = ONE_IN_EACH_SHARD.subList(1, 2);
        roundTripsOf(RangePass.Kind.SWEEP);

        assertThat(lookedUp)
                .containsExactly(lacking.get(0).hash(), surplus.get(0).hash());
    }

    @Test
    void theShardsOfATargetThatHasLostItsRowsDoNotWaitForEachOther() {
        lacking = ONE_IN_EACH_SHARD;

        assertThat(roundTripsOf(RangePass.Kind.CARRY)).isLessThanOrEqualTo(NEW.shards() / 4);
        assertThat(lookedUp).hasSize(NEW.shards());
    }

    private int roundTripsOf(RangePass.Kind kind) {
        Limits limits = Limits.STANDARD;
        Pacer pacer = new Pacer(ports, limits, new BackgroundControl(ports, limits, "east"), WorkPriority.MOVE);
        RangePass pass = new RangePass("t", "move", "test", kind, OLD, NEW, HashRange.ALL);
        CompletableFuture<Chunk> chunk = new RangeCopier(
                        ports, limits, pacer, ports.rows()::settle, new KeyCopier(ports, limits), pass)
                .next(HashRange.ALL, limits.chunkBytes(), WorkPriority.MOVE);
        int roundTrips = 0;
        for (; !unanswered.isEmpty(); roundTrips++) {
            List<CompletableFuture<List<Row>>> asked = List.copyOf(unanswered);
            unanswered.clear();
            asked.forEach(lookUp -> lookUp.complete(List.of()));
        }
        assertThat(chunk).isCompleted();
        return roundTrips;
    }

    private <T> T fake(Class<T> port) {
        return port.cast(Proxy.newProxyInstance(
                port.getClassLoader(),
                new Class<?>[] {port},
                (proxy, method, arguments) -> answer(method.getName(), arguments)));
    }

    private Object answer(String call, Object[] arguments) {
        return switch (call) {
            case "nanos" -> 0L;
            case "serves" -> true;
            case "compare" -> completedFuture(new Chunk(HashRange.ALL.to(), 0, 0, lacking, surplus, List.of()));
            case "lookUp" -> {
                lookedUp.addAll((List<?>) arguments[1]);
                unanswered.add(new CompletableFuture<>());
                yield unanswered.get(unanswered.size() - 1);
            }
            default -> Async.done();
        };
    }
}
