package dev.decant.store.quorum;

import dev.decant.protocol.level.ClusterLevel;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.store.call.AnswerHead;
import dev.decant.store.call.Call;
import dev.decant.store.call.Peers;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.call.RequestHead;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Tagged;
import dev.decant.store.format.Term;
import dev.decant.store.format.Voice;
import dev.decant.store.port.Network;
import dev.decant.store.port.StoreLimits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Three replicas in this process's memory, on which a new server rehearses its requests. Every call to any group ends here, so a rehearsal
 * can touch no stored row. One of them fails now and then, or the compiler would leave out all that a node's death needs.
 */
public final class StandIns implements Network, GroupViews {
    /** Of the one table that they hold. */
    public static final Storage STORAGE =
            new Storage("f".repeat(32), "rehearsal", 4).spreadOver(List.of(Group.FIRST_DRAWN));

    private static final int FAILS_ONE_IN = 32;
    private static final List<Term> TERMS = Collections.nCopies(Group.FULL_SEATS, new Term(0, 1, 1));

    private final ProtocolLoop loop;
    private final Group group;
    private final Map<Key, Row> rows = new HashMap<>();
    private int callsOfFirst;

    private StandIns(ProtocolLoop loop, String site) {
        this.loop = loop;
        List<Holder> holders = IntStream.range(0, Group.FULL_SEATS)
                .mapToObj(seat -> new Holder(
                        new ReplicaId(Group.FIRST_DRAWN, site, seat, 0),
                        new NodeRef("stand-in-" + seat, site, STORAGE.placement(), "", "stand-in:" + seat),
                        true))
                .toList();
        this.group = new Group(Group.FIRST_DRAWN, STORAGE.placement(), false, Group.FULL_SEATS, holders);
    }

    /** The real code of quorums, over new stand-ins. */
    public static QuorumRows rows(ProtocolLoop loop, String site, StoreLimits limits, ClusterLevel level) {
        StandIns replicas = new StandIns(loop, site);
        Peers peers = new Peers(replicas, site, Optional::empty);
        return new QuorumRows(loop, new Quorums(loop, peers, replicas, limits, level), limits);
    }

    @Override
    public CompletableFuture<Group> group(long id) {
        return CompletableFuture.completedFuture(group);
    }

    @Override
    public void doubt(long id) {}

    @Override
    public CompletableFuture<byte[]> call(String address, boolean isFar, Lane lane, byte[] request, Duration timeout) {
        ByteBuffer in = ByteBuffer.wrap(request);
        RequestHead head = Tagged.decodeHead(RequestHead.class, in);
        int seat = head.replica().orElseThrow().seat();
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        if (seat == 0 && ++callsOfFirst % FAILS_ONE_IN == 0) {
            loop.execute(() -> answer.completeExceptionally(new Unavailable("it pretends to be dead")));
        } else {
            Voice voice = new Voice(seat, TERMS, true, 1, loop.wallMicros(), false);
            byte[] bytes = Tagged.encode(new AnswerHead("", Optional.of(voice)), serve(head.code(), in));
            loop.execute(() -> answer.complete(bytes));
        }
        return answer;
    }

    private Record serve(int code, ByteBuffer in) {
        if (code == ReplicaCalls.WRITE.code()) {
            Tagged.decode(ReplicaCalls.Write.class, in).rows().forEach(row -> rows.merge(row.key(), row, Row::merge));
            return Call.NOTHING;
        }
        if (code != ReplicaCalls.READ.code()) {
            throw new Unavailable("a stand-in only reads and writes");
        }
        ReplicaCalls.Read read = Tagged.decode(ReplicaCalls.Read.class, in);
        List<Row> found =
                read.keys().stream().map(rows::get).filter(Objects::nonNull).toList();
        return read.headsOnly()
                ? new ReplicaCalls.Found(
                        List.of(), found.stream().map(Row::head).toList(), Optional.empty())
                : new ReplicaCalls.Found(found, List.of(), Optional.empty());
    }
}
