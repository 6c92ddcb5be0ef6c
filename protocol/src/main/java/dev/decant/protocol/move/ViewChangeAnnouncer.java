package dev.decant.protocol.move;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.lease.InvalidationHandshake;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.support.Async;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Announces any change in a table's view, not only the steps of the order that is being driven. Otherwise a promotion
 * that surfaces under a held move would leave servers with a cached view and those with a fresh one disagreeing.
 */
public final class ViewChangeAnnouncer {
    private final InvalidationHandshake handshake;
    private final EventListener events;

    /** A digest of the view last announced, for each table that this mover has looked at. */
    private final Map<String, Integer> announced = new HashMap<>();

    public ViewChangeAnnouncer(InvalidationHandshake handshake, EventListener events) {
        this.handshake = handshake;
        this.events = events;
    }

    CompletableFuture<Void> announceAndWait(TableFacts facts) {

        announced.put(facts.table(), digest(facts));
        return handshake.announceAndWait(facts.table());
    }

    /** A mover that has just started knows that a finished order's view has been announced, and nothing else. */
    public void notice(TableFacts facts, boolean finished) {

        int digest = digest(facts);
        Integer before = facts.incarnations().isEmpty() ? null : announced.put(facts.table(), digest);
        if ((before == null ? !finished : before != digest) && Safeguard.ANNOUNCE_ANY_CHANGE.holds()) {
            if (before != null) {
                events.record(
                        Event.CHANGE_SURFACED,
                        facts.table(),
                        facts.view().live().toString());
            }
            Async.detach(handshake.announceAndWait(facts.table()));
        }
    }

    Optional<String> obstacle() {
        List<String> servers = handshake.awaited();
        return servers.isEmpty()
                ? Optional.empty()
                : Optional.of("an answer from server " + String.join(", ", servers) + ", or the end of its lease");
    }

    private static int digest(TableFacts facts) {
        return facts.liveRanks().toString().hashCode();
    }
}
