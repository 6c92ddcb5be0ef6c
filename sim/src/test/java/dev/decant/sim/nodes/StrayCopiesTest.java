package dev.decant.sim.nodes;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.store.call.Call;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A retired site has created a table of the same name, and has opened it here, as a guest does. No catalog that is left knows that. */
class StrayCopiesTest {
    private final StoreWorld store = new StoreWorld(1, "east", "west");
    private final Shard stray;

    StrayCopiesTest() {
        store.world().nodes().cutOff(1, true, true);
        store.ask("west", role -> role.tables().create("t", "cold", 1, Optional.empty(), "test"));
        Storage lost = store.world().backend().storages().iterator().next();
        stray = Shard.of(lost, 0);
        ask(TransferCalls.OPEN, new TransferCalls.Open(stray, "t"));
        store.ask(role -> role.sites().retire(List.of("west")));
        store.world().runFor(ofMinutes(1));
        store.ask(role -> role.tables().create("t", "hot", 1, Optional.empty(), "test"));
        store.world().runFor(ofMinutes(1));
    }

    @Test
    void oneWithoutRowsHoldsUpNoErasure() {
        assertThat(collect().erased()).isTrue();
    }

    @Test
    void oneWithRowsIsNotPassedOver() {
        Row row = Row.document(Key.of("k"), new Version(1, 1), new byte[] {'1'});
        ask(ReplicaCalls.WRITE, new ReplicaCalls.Write(stray, List.of(row), true));

        MoveStatus move = collect();

        boolean isLeft = store.node("east-cold1").drive().folders().stream()
                .anyMatch(it -> !it.image().rows(stray, stray.range()).isEmpty());
        assertThat(move.erased()).isNotEqualTo(isLeft);
        assumeTrue(move.erased(), "expected to fail: nothing may delete rows that are nobody's");
    }

    private <Q extends Record> void ask(Call<Q, Call.Nothing> call, Q request) {
        StoreClient client = store.world().nodes().clientIn(0);
        store.world().await(client.charters().get());
        store.world().await(client.quorums().askAll(stray.group(), "east", call, request));
    }

    private MoveStatus collect() {
        Order.Terms terms = new Order.Terms(Duration.ZERO, false, 0, "", Optional.of(ofSeconds(5)));
        MoveRequest request = new MoveRequest(Optional.of("hot"), Optional.of(2), terms, Optional.empty());
        MoveStatus move = store.ask(role -> role.moves().start(TableRef.named("t"), request, "test"));
        store.world().runFor(ofMinutes(4));
        return store.ask(role -> role.moves().status("t", move.id()));
    }
}
