package dev.decant.lab.load;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/**
 * Operators who never leave their tables alone. Each moves one table again and again, from any site, and holds, pauses,
 * cancels or rolls back some of the moves. One who has waited long tries another site, which may know less.
 */
public final class Operators implements AutoCloseable {

    private enum Plan {
        FINISH,
        HOLD,
        PAUSE,
        CANCEL,
        ROLL_BACK,
        MOVE_ON
    }

    private static final List<Plan> PLANS = List.of(
            Plan.FINISH,
            Plan.FINISH,
            Plan.FINISH,
            Plan.HOLD,
            Plan.PAUSE,
            Plan.CANCEL,
            Plan.CANCEL,
            Plan.ROLL_BACK,
            Plan.MOVE_ON);
    private static final String ROLLBACK_WINDOW = "3s";
    private static final Duration IMPATIENCE = Duration.ofSeconds(8);

    private final Load load;
    private final List<String> placements;
    private final Duration tick;
    private final List<Operator> operators;
    private final List<Thread> threads;
    private final Map<String, String> promoted = new ConcurrentHashMap<>();
    private volatile boolean resting;
    private volatile boolean stopped;

    /** Takes the tables from index {@code from} to below {@code to}, and looks at each once a tick. */
    public Operators(Load load, int from, int to, List<String> placements, Duration tick, long seed) {
        this.load = load;
        this.placements = placements;
        this.tick = tick;
        SplittableRandom seeds = new SplittableRandom(seed);
        operators = IntStream.range(from, to)
                .mapToObj(table -> new Operator(load.moves(table), seeds.split()))
                .toList();
        threads = operators.stream()
                .map(operator -> new Thread(operator, "operator"))
                .toList();
        for (Thread thread : threads) {
            thread.setDaemon(true);
            thread.start();
        }
    }

    /** Each table's latest move, as last seen. */
    public List<Move> latest() {
        return operators.stream()
                .map(operator -> operator.seen.get())
                .filter(move -> !move.id().isEmpty())
                .toList();
    }

    /** How many of their moves, cancels and rollbacks were seen promoted. */
    public int promoted() {
        return promoted.size();
    }

    public Map<String, Integer> promotedByKind() {
        Map<String, Integer> counts = new TreeMap<>();
        promoted.values().forEach(kind -> counts.merge(kind, 1, Integer::sum));
        return counts;
    }

    /** While they rest they see their moves through, but start none. */
    public void rest(boolean resting) {
        this.resting = resting;
    }

    /** Gives no more orders. The moves under way go on. */
    @Override
    public void close() {
        stopped = true;
        RetryingCalls.await(Duration.ofMinutes(1), () -> threads.stream().noneMatch(Thread::isAlive));
    }

    private final class Operator implements Runnable {
        private final Moves moves;
        private final SplittableRandom random;
        private final AtomicReference<Move> seen = new AtomicReference<>(Move.NONE);
        private SiteConnections site;
        private long lastProgress = System.nanoTime();
        private String ordered = "";
        private String kind = "";
        private Plan plan = Plan.FINISH;
        private String cancelAt = "";

        Operator(Moves moves, SplittableRandom random) {
            this.moves = moves;
            this.random = random;
            changeSite();
        }

        @Override
        public void run() {
            while (!stopped) {
                moves.latest(site).ifPresent(this::act);
                if (System.nanoTime() - lastProgress > IMPATIENCE.toNanos()) {
                    changeSite();
                }
                RetryingCalls.sleep(tick);
            }
        }

        private void act(Move move) {
            if (!move.state().equals(seen.getAndSet(move).state())) {
                lastProgress = System.nanoTime();
            }
            boolean mine = move.id().equals(ordered);
            if (mine && move.reached("promoted")) {
                promoted.put(ordered, kind);
            }
            Plan next = mine ? plan : Plan.FINISH;
            if (move.isOver() || (next == Plan.MOVE_ON && move.reached("promoted"))) {
                start(move);
            } else if ((next == Plan.CANCEL && move.reached(cancelAt))
                    || (next == Plan.ROLL_BACK && move.reached("promoted"))) {
                follow(
                        moves.order(site, move, "cancel"),
                        move.reached("promoted") ? "rollbacks" : "cancels",
                        Plan.FINISH);
            } else if (next == Plan.PAUSE) {
                moves.order(site, move, "pause");
                plan = Plan.FINISH;
            } else {
                moves.release(site, move);
            }
        }

        private void start(Move last) {
            if (resting) {
                return;
            }
            if (random.nextBoolean()) {
                changeSite();
            }
            Plan next = PLANS.get(random.nextInt(PLANS.size()));
            cancelAt = Move.STATES.get(random.nextInt(Move.STATES.indexOf("promoted")));
            String placement = placements.get(random.nextInt(placements.size()));
            int shards = 1 << random.nextInt(5);
            String retain = next == Plan.ROLL_BACK || next == Plan.MOVE_ON ? ROLLBACK_WINDOW : "0s";
            boolean hold = next == Plan.HOLD || (next == Plan.CANCEL && random.nextBoolean());
            follow(
                    moves.start(site, placement, shards == last.shards() ? 32 : shards, Optional.of(retain), hold),
                    "moves",
                    next);
        }

        private void follow(Optional<Move> accepted, String newKind, Plan newPlan) {
            plan = accepted.isPresent() ? newPlan : Plan.FINISH;
            accepted.ifPresent(move -> {
                ordered = move.id();
                kind = newKind;
            });
        }

        private void changeSite() {
            site = load.clients().get(random.nextInt(load.clients().size())).site();
            lastProgress = System.nanoTime();
        }
    }
}
