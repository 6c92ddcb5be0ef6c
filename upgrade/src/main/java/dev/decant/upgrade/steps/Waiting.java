package dev.decant.upgrade.steps;

import java.util.List;

/** A step cannot go on yet. The message is the whole line for the operator, who may have to act. */
final class Waiting extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int NAMES_SHOWN = 6;

    Waiting(String message) {
        super(message, null, false, false);
    }

    /** Throws if there are any, and names the first few. */
    static void whileAny(List<String> names, String instruction) {
        if (!names.isEmpty()) {
            String more = names.size() > NAMES_SHOWN ? ", and %,d more".formatted(names.size() - NAMES_SHOWN) : "";
            throw new Waiting(instruction + ": "
                    + String.join(", ", names.subList(0, Math.min(NAMES_SHOWN, names.size()))) + more);
        }
    }
}
