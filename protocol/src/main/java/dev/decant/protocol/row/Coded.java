package dev.decant.protocol.row;

/** A constant that is stored or sent. Its code is its own for good, whatever becomes of its name or its position. */
public interface Coded {
    int code();

    /** Fails on a code that this release does not know: a guess might be a wrong answer. */
    static <E extends Enum<E> & Coded> E of(Class<E> type, long code) {
        return among(type.getEnumConstants(), code);
    }

    /** The same, for a caller that keeps all constants of the enum. */
    static <E extends Coded> E among(E[] constants, long code) {
        for (E constant : constants) {
            if (constant.code() == code) {
                return constant;
            }
        }
        throw new IllegalArgumentException(
                "no " + constants.getClass().getComponentType().getSimpleName() + " has the code " + code);
    }
}
