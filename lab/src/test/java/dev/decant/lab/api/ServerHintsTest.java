package dev.decant.lab.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.client.ServerHints;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.documents.TableViews;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.server.api.ReplicaHints;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Shard;
import dev.decant.store.quorum.GroupViews;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a server tells, as the client reads it. Group N has one replica, on the host hN. */
class ServerHintsTest implements GroupViews {
    private static final String WHOLE = "0000000000000000 4000000000000000";
    private static final List<URI> SERVERS = IntStream.range(0, 8)
            .mapToObj(it -> URI.create("http://h" + it + ":8080"))
            .toList();

    /** A server of an earlier release tells of only one range. */
    @ParameterizedTest
    @CsvSource({"false, 4", "true, 1"})
    void aClientAsksOnceForEachTableOrRunOfShardsAndThenKnowsEveryKeysServer(boolean withOthers, int questions) {
        ServerHints client = new ServerHints(SERVERS);
        for (String separator : List.of("", "/", " é")) {
            Storage storage = new Storage("0".repeat(32), "hot", 16, List.of(), separator, "")
                    .spreadOver(List.of(1L, 2L, 5L, 7L));
            TableView view = new TableView(1, List.of(storage), 0);
            ReplicaHints server = new ReplicaHints(
                    table -> CompletableFuture.completedFuture(new TableViews.Held(view, null)), this, "east");
            int asked = 0;
            for (int i = 0; i < 500; i++) {
                String key = "p" + i + separator + i;
                if (client.about("t" + separator, key).shouldAsk()) {
                    asked++;
                    client.learn(
                            "t" + separator,
                            server.about(TableRef.named("t"), Key.of(key), withOthers)
                                    .join());
                }
                long group = Shard.of(storage, Key.of(key, separator).hash()).group();
                assertThat(client.about("t" + separator, key).servers()).containsExactly(SERVERS.get((int) group));
            }
            assertThat(asked).isEqualTo(questions);
        }
    }

    @Test
    void allClientsSendAKeyToOneServerUnlessTheyAskForItAgainAndAgain() {
        List<URI> reversed = new ArrayList<>(SERVERS);
        Collections.reverse(reversed);
        List<ServerHints> clients = List.of(new ServerHints(SERVERS), new ServerHints(reversed));
        clients.forEach(it -> it.learn("t", WHOLE + " h1,h2,h3"));
        Set<URI> ofMany = new HashSet<>();
        Set<URI> ofOne = new HashSet<>();
        for (int i = 0; i < 200; i++) {
            URI first = clients.get(0).about("t", "k" + i).servers().get(0);
            assertThat(clients.get(1).about("t", "k" + i).servers()).startsWith(first);
            ofMany.add(first);
        }
        for (int i = 0; i < 200; i++) {
            ofOne.add(clients.get(0).about("t", "hot").servers().get(0));
        }
        assertThat(ofMany).isEqualTo(ofOne).hasSize(3);
    }

    @Test
    void aClientThatHasNoMoreRoomForgetsOnlyTheTablesThatItHasNotUsedLately() {
        ServerHints client = new ServerHints(SERVERS);
        for (int table = 0; table <= 500_000; table++) {
            client.learn("t" + table, WHOLE + " h1");
        }
        assertThat(client.about("t0", "k").shouldAsk()).isTrue();
        for (int table = 325_000; table <= 500_000; table++) {
            assertThat(client.about("t" + table, "k").servers()).hasSize(1);
        }
    }

    @Test
    void aRangeThatHasMovedMakesTheClientAskAboutTheWholeTableAgain() {
        ServerHints client = new ServerHints(SERVERS);
        String low = "0000000000000000 2000000000000000";
        client.learn("t", low + " h1;2000000000000000 4000000000000000 h2");
        client.learn("t", low + " h1");
        assertThat(IntStream.range(0, 50))
                .allMatch(it -> !client.about("t", "k" + it).shouldAsk());

        client.learn("t", low + " h3");
        assertThat(IntStream.range(0, 50).mapToObj(it -> client.about("t", "k" + it)))
                .containsOnly(new ServerHints.Hint(List.of(SERVERS.get(3)), ""), new ServerHints.Hint(List.of(), "*"));
    }

    @Test
    void aDamagedHintFailsNothing() {
        Random random = new Random(1);
        ServerHints client = new ServerHints(SERVERS);
        for (int i = 0; i < 5_000; i++) {
            char[] header = "1000000000000000 4000000000000000 h1,h2 %2F".toCharArray();
            header[random.nextInt(header.length)] = "0f5 %,é".charAt(random.nextInt(7));
            client.learn("t", new String(header, 0, header.length - random.nextInt(3)));
            assertThat(client.about("t", "k" + i).servers()).isSubsetOf(SERVERS);
        }
    }

    @Override
    public CompletableFuture<Group> group(long id) {
        NodeRef node = new NodeRef("n", "east", "hot", "", "h" + id + ":7000");
        return CompletableFuture.completedFuture(
                new Group(id, "hot", false, 1, List.of(new Holder(new ReplicaId(id, "east", 0, 0), node, true))));
    }

    @Override
    public void doubt(long id) {}
}
