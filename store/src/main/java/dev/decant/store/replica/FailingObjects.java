package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.archive.ArchiveNames;
import dev.decant.store.archive.Block;
import dev.decant.store.archive.BlockReader;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Tells an object whose every read fails, as on a store's broken volume, from an outage: it fails again and again while the bucket
 * answers for another name. A wrong verdict costs only the writing of that object.
 */
final class FailingObjects {
    private static final int MOST_WATCHED = 16;
    private static final int FAILURES_IN_A_ROW = 3;

    private final Core core;
    private final Archive archive;
    private final BlockReader reader;
    private final BiConsumer<String, String> onVerdict;
    private final Set<String> watched = new HashSet<>();

    /** @param onVerdict is told the object, and what is wrong with it */
    FailingObjects(Core core, Archive archive, BlockReader reader, BiConsumer<String, String> onVerdict) {
        this.core = core;
        this.archive = archive;
        this.reader = reader;
        this.onVerdict = onVerdict;
    }

    void watch(Block failed) {
        if (watched.size() < MOST_WATCHED && watched.add(failed.object())) {
            tryAgain(failed, 1);
        }
    }

    private void tryAgain(Block block, int tries) {
        core.after(
                core.limits().callTimeout(),
                () -> Async.whenEnded(core.workers().now(() -> failureOf(block)), (why, outage) -> {
                    if (outage != null) {
                        core.reportIfBug(outage);
                    } else if (why.isPresent() && tries < FAILURES_IN_A_ROW) {
                        tryAgain(block, tries + 1);
                        return;
                    } else {
                        why.ifPresent(it -> onVerdict.accept(
                                block.object(), "the object " + block.object() + " keeps failing: " + it));
                    }
                    watched.remove(block.object());
                }));
    }

    /** It blocks, and fails itself in an outage. */
    private Optional<String> failureOf(Block block) {
        try {
            var unused = reader.check(List.of(block), block.bytes());
            return Optional.empty();
        } catch (Unavailable failure) {
            boolean isPurged = archive.bucket()
                    .fetch(ArchiveNames.tombstoneOf(block.object()), 0, 1)
                    .get()
                    .isPresent();
            return isPurged ? Optional.empty() : Optional.of(String.valueOf(failure.getMessage()));
        }
    }
}
