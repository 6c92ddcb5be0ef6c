package dev.decant.protocol.catalog;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.row.Storage;
import java.math.BigInteger;
import java.util.HexFormat;

/**
 * An order's place among the orders of its table, fixed for good: a retried promotion is the same fact, never a newer
 * one. The key is hex digits of fixed width, so that ranks sort as strings do.
 *
 * <pre>incarnation (8) | number (8) | time-ordered id (24) | attempt (4) | the mover's tie-break (8)</pre>
 */
public record OrderRank(String key) implements Comparable<OrderRank> {
    public static final int KEY_LENGTH = 52;

    /** A deletion's number, which no other order of its incarnation can reach. */
    public static final int FINAL = Integer.MAX_VALUE;

    private static final HexFormat HEX = HexFormat.of();
    private static final int NUMBER_AT = 8;
    private static final int ID_AT = 16;
    private static final int ATTEMPT_AT = 40;
    private static final String FIRST_ATTEMPT = "0".repeat(KEY_LENGTH - ATTEMPT_AT);

    public OrderRank {
        if (key.length() != KEY_LENGTH) {
            throw new IllegalArgumentException("not a rank: " + key);
        }
    }

    public static OrderRank of(int incarnation, int number, String id) {
        return new OrderRank(incarnationKey(incarnation) + HEX.toHexDigits(number) + id + FIRST_ATTEMPT);
    }

    /** 44 bits of milliseconds and 52 random bits. The time only makes the later of two racing orders likely to win. */
    public static String newId(ProtocolLoop loop) {
        return idAt(loop.wallMicros() / 1000, loop);
    }

    private static String idAt(long millis, ProtocolLoop loop) {
        return HEX.toHexDigits(millis, 11) + HEX.toHexDigits(loop.random().nextLong(), 13);
    }

    /** Whether an id that a user gave could be one of ours. */
    public static boolean isId(String text) {
        return text.length() <= KEY_LENGTH - ID_AT
                && !text.isEmpty()
                && text.chars().allMatch(HexFormat::isHexDigit);
    }

    /** Sorts below every rank of that incarnation, and above those of earlier incarnations. */
    public static String incarnationKey(int incarnation) {
        return HEX.toHexDigits(incarnation);
    }

    /** For a deletion that stands in for a lost one. It ranks below the real one, should that surface. */
    public static OrderRank ofLostDeletion(int incarnation, ProtocolLoop loop) {
        return of(incarnation, FINAL, idAt(0, loop));
    }

    /** No order has it, and no prune of that incarnation's orders reaches it. */
    static OrderRank aboveAll(int incarnation) {
        return of(incarnation, FINAL, "f".repeat(ATTEMPT_AT - ID_AT));
    }

    boolean standsInForLostDeletion() {
        return number() == FINAL && HexFormat.fromHexDigitsToLong(key, ID_AT, ID_AT + 11) == 0;
    }

    /** For an order whose writer knows of none higher than this. */
    public OrderRank next(ProtocolLoop loop) {
        return next(newId(loop));
    }

    public OrderRank next(String id) {
        return of(incarnation(), number() + 1, id);
    }

    /** Above this rank, and below any order that an operator gave later. */
    public OrderRank justAbove(int tieBreak) {
        int attempt = HexFormat.fromHexDigits(key, ATTEMPT_AT, ATTEMPT_AT + 4) + 1;
        return new OrderRank(key.substring(0, ATTEMPT_AT) + HEX.toHexDigits(attempt, 4) + HEX.toHexDigits(tieBreak));
    }

    /** As of an order that raced this one, and was given a millisecond later. Unlike {@link #justAbove}, it can make a storage. */
    public OrderRank rival(ProtocolLoop loop) {
        return of(incarnation(), number(), idAt(HexFormat.fromHexDigitsToLong(key, ID_AT, ID_AT + 11) + 1, loop));
    }

    /**
     * With an id of its own that is next to this one's. So, whatever the clocks say, an order that outranks this one outranks
     * that too, unless their random bits all but coincide.
     */
    public OrderRank adjacent(ProtocolLoop loop) {
        BigInteger id = new BigInteger(key.substring(ID_AT, ATTEMPT_AT), 16);
        return of(
                incarnation(),
                number(),
                "%024x".formatted(id.add(BigInteger.valueOf(1L + loop.random().nextInt(1 << 26)))));
    }

    /** The operator's order that this one stands in for or follows up, or itself. */
    public OrderRank firstAttempt() {
        return new OrderRank(key.substring(0, ATTEMPT_AT) + FIRST_ATTEMPT);
    }

    public int incarnation() {
        return HexFormat.fromHexDigits(key, 0, NUMBER_AT);
    }

    public int number() {
        return HexFormat.fromHexDigits(key, NUMBER_AT, ID_AT);
    }

    /** What operators call the order. */
    public String moveId() {
        return key.substring(ID_AT, key.endsWith(FIRST_ATTEMPT) ? ATTEMPT_AT : KEY_LENGTH);
    }

    /** A storage's id is the rank of the order that made it, so that it tells its own age. */
    public Storage newStorage(String placement, int shards) {
        return new Storage(key.substring(NUMBER_AT, ATTEMPT_AT), placement, shards);
    }

    /** The {@link #moveId} of the order that made the storage of this id. */
    public static String makerOf(String storageId) {
        return storageId.substring(ID_AT - NUMBER_AT);
    }

    public boolean made(Storage storage) {
        return key.startsWith(storage.id(), NUMBER_AT) && key.endsWith(FIRST_ATTEMPT);
    }

    /** For a storage of the same incarnation. */
    public boolean isAboveMakerOf(Storage storage) {
        return key.substring(NUMBER_AT).compareTo(storage.id() + FIRST_ATTEMPT) > 0;
    }

    public boolean isAbove(OrderRank other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(OrderRank other) {
        return key.compareTo(other.key);
    }
}
