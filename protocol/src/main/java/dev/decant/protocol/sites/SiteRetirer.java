package dev.decant.protocol.sites;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.port.SiteFence;
import dev.decant.protocol.sites.SiteFact.Stage;
import dev.decant.protocol.support.Async;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A mover's part in retirements: it agrees, fences, and then keeps telling the retired sites. All may be repeated.
 *
 * @param stop ends all of this mover's work but {@link #tellRetired}, once its own site is retired
 */
public record SiteRetirer(SiteRegistry sites, SiteFence fence, EventListener events, Runnable stop) {

    public CompletableFuture<?> advance() {
        SiteFacts known = sites.facts();
        if (sites.isRetiredHere()) {
            events.record(Event.SITE_STOPPED, known.site(), "it is retired");
            stop.run();
            return Async.done();
        }
        if (!known.isRetiring()) {
            return Async.done();
        }
        // Nothing can be settled while a lost site counts, so this site's facts are sent again. The settling is for
        // the last of them, which their own site may already have stopped sending.
        List<SiteFact> own = known.own();
        return (own.isEmpty() ? Async.done() : sites.record(own))
                .thenCompose(sent -> known.next().map(this::say).orElseGet(sites::settle));
    }

    /** For ever, since all of this site's nodes in a ring may lose their disks, and then wait for a retired site. */
    public CompletableFuture<?> keepFenced() {
        List<String> retired = sites.facts().retired();
        return retired.isEmpty() ? Async.done() : fence.fence(retired);
    }

    /**
     * For ever, as a site may come back at any time. Of two sides that retire each other at most one hears it, and
     * perhaps only in one site. That passes it on, or the rest of its side would wait for its fence for good.
     */
    public CompletableFuture<?> tellRetired() {
        SiteFacts known = sites.facts();
        SiteFact notice = sites.notice().orElseGet(() -> new SiteFact(known.site(), Stage.FENCED, known.retired()));
        List<String> others =
                notice.leaving().stream().filter(it -> !it.equals(known.site())).toList();
        return Async.map(others, site -> fence.writeTo(site, SiteRegistry.NOTICE, notice.toRow()));
    }

    private CompletableFuture<Void> say(SiteFact fact) {
        if (fact.stage() == Stage.AGREED) {
            return sites.record(List.of(fact));
        }
        String leaving = String.join(", ", fact.leaving());
        return fence.fence(fact.leaving())
                .thenCompose(fenced -> sites.record(List.of(fact)))
                .whenComplete((said, failure) -> {
                    if (failure == null) {
                        events.record(Event.SITE_FENCED, leaving, "");
                    } else {
                        events.record(
                                Event.STEP_FAILED,
                                leaving,
                                "cannot fence: " + Async.cause(failure).getMessage());
                    }
                });
    }
}
