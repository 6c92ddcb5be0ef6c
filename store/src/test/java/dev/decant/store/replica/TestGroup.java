package dev.decant.store.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.Bugs;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.LatestLevel;
import dev.decant.store.call.AnswerHead;
import dev.decant.store.call.Call;
import dev.decant.store.call.Handlers;
import dev.decant.store.call.Peers;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.call.RequestHead;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Tagged;
import dev.decant.store.format.Voice;
import dev.decant.store.port.Buckets;
import dev.decant.store.port.Disk;
import dev.decant.store.port.Network;
import dev.decant.store.port.NodePorts;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.GroupViews;
import dev.decant.store.quorum.Quorums;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The replicas of one group, without a catalog, servers or movers. The simulator tests them with all of those. */
final class TestGroup implements GroupViews {
    static final long ID = Group.FIRST_DRAWN;
    static final Shard SHARD = shard(1);
    static final Duration SOON = Duration.ofSeconds(1);

    final TestLoop loop;
    final List<Node> nodes = new ArrayList<>();
    final List<Event> events = new ArrayList<>();
    final List<String> bugs = new ArrayList<>();
    /** Each way between sites. */
    Duration lag = Duration.ofMillis(20);

    /** What a message of over 2 KB takes more between sites, as when its sender is overloaded. */
    Duration pageLag = Duration.ZERO;

    /** Such messages also cross one after the other, and take this for each byte, as on a thin link. */
    Duration byteTime = Duration.ZERO;

    Predicate<Node> isBehindThinLink = any -> true;
    boolean isCut;
    long farBytes;
    int calls;

    private final StoreLimits limits;
    private Group group;
    private long versions;
    private long linkIsFreeAt;

    TestGroup(long seed, int sites, int seats, StoreLimits limits) {
        Bugs.reportThoseOfThisThreadTo(this::record);
        this.loop = new TestLoop(seed);
        this.limits = limits;
        group = new Group(ID, "hot", false, seats, List.of());
        for (int i = 0; i < sites * seats; i++) {
            name(new ReplicaId(ID, "site" + i / seats, i % seats, 0));
        }
        nodes.forEach(Node::start);
        awaitVotes(SOON);
        nodes.forEach(it -> loop.await(it.run().markFilled(SHARD, "t", Lineage.NONE)));
    }

    static Shard shard(int number) {
        return new Shard(ID, "%032x".formatted(0x100 + number), HashRange.ALL);
    }

    /** Newer than every earlier one. */
    Row row(String key, int bytes) {
        return Row.document(
                Key.of(key), new Version(++versions, 1), "x".repeat(bytes).getBytes(UTF_8));
    }

    List<Row> rows(String prefix, int count, int bytes) {
        return IntStream.range(0, count)
                .mapToObj(it -> row(prefix + it, bytes))
                .sorted(Comparator.comparing(Row::key))
                .toList();
    }

    Node node(int index) {
        return nodes.get(index);
    }

    Node name(ReplicaId id) {
        String name = "n" + nodes.size();
        Holder holder = new Holder(id, new NodeRef(name, id.site(), "hot", "", name), id.rank() == 0);
        group = group.merge(List.of(holder));
        nodes.add(new Node(holder));
        return node(nodes.size() - 1);
    }

    void awaitVotes(Duration most) {
        loop.until(() -> nodes.stream().allMatch(it -> it.votes() || group.isSuperseded(it.self.id())), most);
    }

    void awaitEverywhere(Row row, Duration most) {
        loop.until(() -> nodes.stream().allMatch(it -> it.replica == null || it.isSilent || it.has(SHARD, row)), most);
    }

    Quorums client(String site) {
        return client(site, network -> network);
    }

    Quorums client(String site, UnaryOperator<Network> tap) {
        ProtocolLoop process = loop.of(() -> true);
        return new Quorums(
                process,
                new Peers(tap.apply(network(process, () -> false)), site, Optional::empty),
                this,
                limits,
                new LatestLevel());
    }

    CompletableFuture<?> write(String site, List<Row> rows) {
        return client(site).askAll(ID, site, ReplicaCalls.WRITE, new ReplicaCalls.Write(SHARD, rows, true));
    }

    @Override
    public CompletableFuture<Group> group(long id) {
        return CompletableFuture.completedFuture(group);
    }

    @Override
    public void doubt(long id) {}

    private Network network(ProtocolLoop caller, BooleanSupplier isSilent) {
        return new Connections(caller, isSilent);
    }

    private Node nodeAt(String address) {
        return node(Integer.parseInt(address.substring(1)));
    }

    private final class Connections implements Network {
        final ProtocolLoop caller;
        final BooleanSupplier isSilent;
        final Map<String, Duration> congestedUntil = new HashMap<>();

        Connections(ProtocolLoop caller, BooleanSupplier isSilent) {
            this.caller = caller;
            this.isSilent = isSilent;
        }

        boolean reaches(Node to, boolean isFar) {
            return !(isFar && isCut) && !to.isSilent && !isSilent.getAsBoolean();
        }

        @Override
        public boolean isCongested(String address, boolean isFar, Lane lane) {
            return reaches(nodeAt(address), isFar)
                    && congestedUntil.getOrDefault(address, Duration.ZERO).compareTo(loop.now()) > 0;
        }

        @Override
        public CompletableFuture<byte[]> call(
                String address, boolean isFar, Lane lane, byte[] request, Duration timeout) {
            Node to = nodeAt(address);
            CompletableFuture<byte[]> answer = new CompletableFuture<>();
            BiConsumer<byte[], Runnable> carry = (bytes, arrive) -> {
                if (reaches(to, isFar)) {
                    farBytes += isFar ? bytes.length : 0;
                    Duration way =
                            isFar && bytes.length > 2_000 ? lag.plus(pageLag).plus(queue(to, bytes.length)) : lag;
                    loop.after(loop.moment().plus(isFar ? way : Duration.ZERO), arrive);
                }
            };
            calls++;
            carry.accept(
                    request,
                    () -> to.serve(request)
                            .thenAccept(
                                    bytes -> carry.accept(bytes, () -> caller.execute(() -> answer.complete(bytes)))));
            caller.after(timeout, () -> answer.completeExceptionally(new Unavailable("timed out")));
            return answer;
        }

        Duration queue(Node to, int bytes) {
            if (!isBehindThinLink.test(to)) {
                return Duration.ZERO;
            }
            Duration wait = byteTime.multipliedBy(bytes)
                    .plusNanos(Math.max(0, linkIsFreeAt - loop.now().toNanos()));
            linkIsFreeAt = loop.now().toNanos() + wait.toNanos();
            congestedUntil.put(to.self.node().address(), loop.now().plus(wait));
            return wait;
        }
    }

    private void record(Event event, String subject, String detail) {
        events.add(event);
        if (event == Event.INVARIANT_BROKEN) {
            bugs.add(subject + detail);
        }
    }

    /** Logs all that it copies, which is safe, if wasteful. */
    private CompletableFuture<Void> copy(LocalReplica to, Holder from, Shard shard) {
        Node sender = node(Integer.parseInt(from.node().name().substring(1)));
        return sender.run().snapshot().thenCompose(snapshot -> {
            List<Row> rows = new ArrayList<>();
            snapshot.scan(shard, Key.first(0), shard.range().to(), rows::add);
            return snapshot.shard(shard).state() != ShardState.FILLED
                    ? Async.done()
                    : to.write(shard, rows, false)
                            .thenCompose(done -> to.markFilled(
                                    shard, "t", snapshot.shard(shard).lineage()));
        });
    }

    final class Node implements Roster {
        final Holder self;
        final MemoryDisk disk = new MemoryDisk(loop);
        Replica replica;
        Supplier<RowRoom> room = () -> new RowRoom(limits);
        boolean isSilent;
        boolean hearsOthers = true;
        boolean goesOn;
        boolean mayCopy = true;
        Duration shut = Duration.ZERO;

        private final List<CompletableFuture<byte[]>> serving = new ArrayList<>();
        private int deaths;

        Node(Holder self) {
            this.self = self;
        }

        void start() {
            int life = deaths;
            ProtocolLoop process = loop.of(() -> deaths == life);
            disk.process = process;
            Network network = network(process, () -> isSilent);
            replica = new Replica(new ReplicaContext(
                    self,
                    new NodePorts(process, network, null, disk, disk, TestGroup.this::record, Buckets.NONE, disk),
                    limits,
                    room.get(),
                    new Quorums(
                            process,
                            new Peers(network, self.site(), Optional::empty),
                            TestGroup.this,
                            limits,
                            new LatestLevel()),
                    this,
                    (to, from, shard, isUrgent) -> {
                        CompletableFuture<Void> copied = mayCopy ? copy(to, from, shard) : new CompletableFuture<>();
                        process.after(
                                limits.callTimeout(), () -> copied.completeExceptionally(new Unavailable("timed out")));
                        return copied;
                    },
                    run -> {}));
            replica.start();
        }

        void kill() {
            deaths++;
            replica = null;
            serving.forEach(it -> it.complete(refusal(new Unavailable("the connection has ended"))));
        }

        void losePower() {
            kill();
            disk.vouched = Optional.empty();
        }

        void loseDisk() {
            losePower();
            disk.columns.clear();
        }

        LocalReplica run() {
            return Optional.ofNullable(replica).flatMap(Replica::current).orElseThrow(() -> new Unavailable("down"));
        }

        boolean votes() {
            return replica != null && replica.waitingFor().isEmpty();
        }

        boolean has(Shard shard, Row row) {
            byte[] value = disk.column(Disk.Column.ROWS).get(Layout.rowKey(shard, row.key()));
            return value != null && Layout.head(row.key(), value).covers(row.head());
        }

        <Q extends Record, A extends Record> A ask(Call<Q, A> call, Q request) {
            return loop.await(client(self.site()).peers().call(self, call, request, limits.callTimeout()))
                    .body();
        }

        private CompletableFuture<byte[]> serve(byte[] request) {
            ByteBuffer in = ByteBuffer.wrap(request);
            RequestHead head = Tagged.decodeHead(RequestHead.class, in);
            CompletableFuture<byte[]> answer = Async.call(() -> {
                        LocalReplica run = run();
                        Handlers.Bound<?, ?> bound = run.handlers().find(head.code());
                        voiceFor(run, bound.call());
                        return bound.handle(head.site(), in)
                                .thenApply(body ->
                                        Tagged.encode(new AnswerHead("", voiceFor(run, bound.call())), body));
                    })
                    .exceptionally(this::refusal);
            serving.removeIf(CompletableFuture::isDone);
            serving.add(answer);
            return answer;
        }

        private static Optional<Voice> voiceFor(LocalReplica run, Call<?, ?> call) {
            if (!run.isOpen()
                    || (call.callee() == Call.Callee.VOTER && !run.voice().voting())) {
                throw new Unavailable("it does not vote");
            }
            return Optional.of(run.voice());
        }

        private byte[] refusal(Throwable failure) {
            PeriodicTask.reportIfBug(TestGroup.this::record, "", failure);
            return Tagged.encode(
                    new AnswerHead(
                            Async.cause(failure).toString(),
                            Optional.empty(),
                            0,
                            Unavailable.Reason.of(Async.cause(failure)).code(),
                            0),
                    Call.NOTHING);
        }

        @Override
        public long cluster() {
            return 1;
        }

        @Override
        public Group group() {
            return group;
        }

        @Override
        public CompletableFuture<Group> readGroup() {
            return disk.now(this::group);
        }

        @Override
        public CompletableFuture<Void> recordLoss() {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<Void> admit() {
            group = group.merge(List.of(self.admit()));
            return Async.done();
        }

        @Override
        public List<String> otherSites() {
            return group.sites().stream().filter(it -> !it.equals(self.site())).toList();
        }

        @Override
        public boolean hears(String site) {
            return hearsOthers;
        }

        @Override
        public boolean isToldToGoOn() {
            return goesOn;
        }

        @Override
        public Duration shutAfterDoubt() {
            return shut;
        }
    }
}
