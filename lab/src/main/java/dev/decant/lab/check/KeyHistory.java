package dev.decant.lab.check;

import dev.decant.lab.history.HistoryEntry.Access;
import dev.decant.lab.history.HistoryEntry.Settled;
import dev.decant.lab.history.HistoryHeader;
import java.util.List;

/** What one recorder saw of one key, in the order recorded. */
record KeyHistory(HistoryHeader header, List<Access> accesses, List<Settled> settlings) {

    String describe(Access access) {
        return "%s of %s key %d in %s from %.6f s to %.6f s: %s, write %x, version '%s'"
                .formatted(
                        access.verb(),
                        header.tables().get(access.table()).name(),
                        access.key(),
                        header.sites().get(access.site()),
                        access.start() / 1e9,
                        access.end() / 1e9,
                        access.outcome(),
                        access.write(),
                        access.version());
    }
}
