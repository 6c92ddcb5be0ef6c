package dev.decant.lab.load;

import dev.decant.lab.history.Table;
import dev.decant.lab.history.Verb;
import dev.decant.lab.load.Stats.Group;
import dev.decant.lab.load.Stats.Kind;
import dev.decant.protocol.support.Async;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Open-loop clients: in each site, requests fall due at random at a set rate, whether or not earlier ones were
 * answered. Unless the mix is uniform, tables are zipfian in the order of their list, and so are each table's keys.
 */
public final class Traffic implements AutoCloseable {

    private static final int MOST_UNANSWERED = 50_000;
    private static final int OPEN_SCANS = 4;
    private static final int LARGEST_BATCH = 12;

    /** Carries out a site's get, put or delete, and gives why it failed, if it did. */
    @FunctionalInterface
    public interface Sender {
        CompletableFuture<Optional<String>> send(Client from, Op op);
    }

    private final Sender sender;
    private final List<Table> tables;
    private final RequestMix mix;
    private final List<Thread> pacers;
    private final Semaphore room = new Semaphore(MOST_UNANSWERED);
    private volatile double perSecond;
    private volatile Consumer<LatencyLog.Request> observer = any -> {};
    private volatile boolean stopped;
    private Stats sample = new Stats();

    Traffic(List<Client> clients, List<Table> tables, RequestMix mix, double perSecond, Sender sender) {
        this.sender = sender;
        this.tables = tables;
        this.mix = mix;
        this.perSecond = perSecond;
        pacers = clients.stream()
                .map(client ->
                        new Thread(new Pacer(client), "load-" + client.site().name()))
                .toList();
        for (Thread pacer : pacers) {
            pacer.setDaemon(true);
            pacer.start();
        }
    }

    /** Sets the requests a second, over all sites. */
    public void rate(double perSecond) {
        this.perSecond = perSecond;
    }

    /** It is told of each get, put and delete that ends, on the clients' own threads, so it must be quick. */
    public void tell(Consumer<LatencyLog.Request> observer) {
        this.observer = observer;
    }

    /** What has ended since the last sample. */
    public synchronized Stats sample() {
        Stats ended = sample;
        sample = new Stats();
        return ended;
    }

    /** Stops sending, and waits for every answer. */
    @Override
    public void close() {
        stopped = true;
        while (pacers.stream().anyMatch(Thread::isAlive) || room.availablePermits() < MOST_UNANSWERED) {
            LockSupport.parkNanos(1_000_000);
        }
    }

    private synchronized void count(int table, Group group, long due, Optional<String> failure) {
        long nanos = System.nanoTime() - due;
        sample.add(group, nanos, failure);
        if (group.kind() != Kind.BULK) {
            observer.accept(new LatencyLog.Request(
                    Instant.now().minusNanos(nanos).getEpochSecond(),
                    tables.get(table).name(),
                    group.kind() == Kind.WRITE,
                    (int) Math.min(Integer.MAX_VALUE, nanos / 1000),
                    failure.isPresent()));
        }
    }

    /** One site's clients. A thread of its own keeps time to tens of microseconds, where a loop's timers round to 1 ms. */
    private final class Pacer implements Runnable {
        private final Client client;

        /** Scans between two pages. They take turns, so a cursor lives long enough for its table to move. */
        private final Queue<Scan> resting = new ConcurrentLinkedQueue<>();

        Pacer(Client client) {
            this.client = client;
        }

        @Override
        public void run() {
            RandomGenerator random = ThreadLocalRandom.current();
            long due = System.nanoTime();
            while (!stopped) {
                due += (long) (random.nextExponential() * 1e9 * pacers.size() / perSecond);
                while (due - System.nanoTime() > 0) {
                    LockSupport.parkNanos(due - System.nanoTime());
                }
                issue(random, due);
            }
        }

        private void issue(RandomGenerator random, long due) {
            int table = mix.draw(random, tables.size());
            double draw = random.nextDouble();
            Op op = draw < mix.batches() + mix.scanPages() ? null : op(random, table, mix.badPuts());
            Kind kind = op == null ? Kind.BULK : op.verb().writes() ? Kind.WRITE : Kind.READ;
            Group group = new Group(client.site().name(), kind);
            if (!room.tryAcquire()) {
                count(table, group, due, Optional.of("too many unanswered"));
                return;
            }
            var sent = op != null
                    ? sender.send(client, op)
                    : draw < mix.batches() ? client.send(batch(random, table)) : page(random, table);
            Async.whenEnded(sent, (failure, bug) -> {
                count(table, group, due, bug == null ? failure : Optional.of(bug.toString()));
                room.release();
            });
        }

        private Op op(RandomGenerator random, int table, double badPuts) {
            int keys = tables.get(table).keys();
            int key = mix.draw(random, keys);
            double draw = random.nextDouble();
            if (draw < mix.deletes() && Table.deletableNear(key) < keys) {
                return new Op(Verb.DELETE, table, Table.deletableNear(key));
            }
            double writes = mix.deletes() + mix.puts();
            return new Op(draw < writes ? Verb.PUT : draw < writes + badPuts ? Verb.BAD_PUT : Verb.GET, table, key);
        }

        /** Mostly of one table, so that some keys come twice. */
        private List<Op> batch(RandomGenerator random, int table) {
            List<Op> ops = new ArrayList<>();
            for (int left = random.nextInt(2, LARGEST_BATCH + 1); left > 0; left--) {
                ops.add(op(random, random.nextInt(4) == 0 ? mix.draw(random, tables.size()) : table, 0));
            }
            return ops;
        }

        private CompletableFuture<Optional<String>> page(RandomGenerator random, int table) {
            Scan scan = resting.size() < OPEN_SCANS
                    ? client.scan(table, random.nextInt(1, 4), random.nextInt(10, 100))
                    : resting.remove();
            return scan.nextPage().whenComplete((failure, bug) -> {
                if (!scan.isDone() && resting.size() < 2 * OPEN_SCANS) {
                    resting.add(scan);
                }
            });
        }
    }
}
