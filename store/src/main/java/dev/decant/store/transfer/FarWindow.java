package dev.decant.store.transfer;

import java.time.Duration;

/** How many parts of a piece may be on their way to one node of another site. On a thin link the last of many would always time out. */
final class FarWindow {
    static final int WIDEST = 16;

    private int width = WIDEST;

    int width() {
        return width;
    }

    /** @param took how long a part's answer took, beyond the link's lag */
    void answered(Duration took, Duration timeout) {
        if (took.compareTo(timeout.dividedBy(2)) > 0) {
            width = Math.max(1, width / 2);
        } else if (took.compareTo(timeout.dividedBy(5)) < 0) {
            width = Math.min(WIDEST, width + 1);
        }
    }
}
