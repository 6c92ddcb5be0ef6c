package dev.decant.store.transfer;

import dev.decant.protocol.row.KeySpan;
import dev.decant.store.transfer.TransferCalls.Outcome;
import java.util.Optional;

/** How far one piece of a pass has got, and how much it had. */
record Extent(KeySpan span, Outcome size) {
    static Extent of(KeySpan span, long rows, long bytes) {
        return new Extent(
                span,
                new Outcome(
                        0, span.to().hash(), rows, bytes, Optional.of(span.to()).filter(it -> !it.isFirst())));
    }
}
