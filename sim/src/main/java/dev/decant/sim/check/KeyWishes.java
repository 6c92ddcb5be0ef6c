package dev.decant.sim.check;

import dev.decant.protocol.rounds.Condition;
import dev.decant.sim.check.KeyRequest.Verb;
import dev.decant.sim.check.KeyRequest.Wish;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** The mix of writes for a {@link RoundHistory}, in the simulator and on real clusters. */
public final class KeyWishes {
    private KeyWishes() {}

    /**
     * What a client does after that read.
     *
     * @param ttl of every second put, or zero for a key that never expires, so that expiry excuses nothing there
     */
    public static Wish after(KeyRequest.Told read, Duration ttl, RandomGenerator random) {
        Duration life = random.nextBoolean() ? ttl : Duration.ZERO;
        boolean isThere = read.status() == KeyRequest.Status.OK;
        Condition unchanged = isThere ? Condition.ofVersion(read.version()) : Condition.PRESENT;
        return switch (random.nextInt(20)) {
            case 0 -> new Wish(random.nextInt(4) == 0 ? Verb.DELETE : Verb.PUT, Condition.ALWAYS, Duration.ZERO);
            case 1 -> new Wish(Verb.PUT, Condition.ALWAYS, life);
            case 2 -> new Wish(Verb.PUT, random.nextBoolean() ? Condition.ABSENT : Condition.PRESENT, life);
            case 3, 4 -> new Wish(Verb.DELETE, unchanged, Duration.ZERO);
            case 5, 6, 7 -> new Wish(Verb.PATCH, unchanged, Duration.ZERO);
            case 8, 9, 10, 11, 12, 13 -> new Wish(Verb.PATCH, Condition.ALWAYS, Duration.ZERO);
            default -> new Wish(Verb.PUT, isThere ? unchanged : Condition.ABSENT, life);
        };
    }
}
