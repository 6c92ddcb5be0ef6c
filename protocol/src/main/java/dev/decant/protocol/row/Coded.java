package dev.decant.protocol.row;

/** A constant that is stored or sent. Its code is its own for good, whatever becomes of its name or its position. */
public interface Coded {
    int code();

    /** Fails on a code that this release does not know: a guess might be a wrong answer. */
    static <E extends Enum<E> & Coded> E of(Class<E> type, long code) {
        for (E constant : type.getEnumConstants()) {
            if (constant.code() == code) {
                return constant;
            }
        }
        throw new IllegalArgumentException("no " + type.getSimpleName() + " has the code " + code);
    }
}
