package dev.decant.protocol.rounds;

import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The groups that have lately had no room for a round's row. That row stays in its ballot, so the writes of a full table would fill the
 * catalog's disks too. A process therefore lets few of them get that far.
 */
final class FullGroups {
    private static final Duration REST = Duration.ofSeconds(1);

    private final ProtocolLoop loop;

    /** By the groups of a key's live storages. */
    private final Map<List<Long>, Throwable> failures = new HashMap<>();

    FullGroups(ProtocolLoop loop) {
        this.loop = loop;
    }

    void note(TableView view, Key key, Throwable failure) {
        if (Unavailable.Reason.of(failure) == Unavailable.Reason.FULL) {
            List<Long> groups = groupsOf(view, key);
            if (failures.putIfAbsent(groups, failure) == null) {
                loop.after(REST, () -> failures.remove(groups));
            }
        }
    }

    void requireRoom(TableView view, Key key) {
        Throwable failure = failures.isEmpty() ? null : failures.get(groupsOf(view, key));
        if (failure != null) {
            throw new Unavailable(Unavailable.Reason.FULL, String.valueOf(failure.getMessage()), failure);
        }
    }

    private static List<Long> groupsOf(TableView view, Key key) {
        return view.live().stream()
                .map(it -> it.runs().get(it.runOf(key.hash())).group())
                .toList();
    }
}
