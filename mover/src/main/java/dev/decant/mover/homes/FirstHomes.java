package dev.decant.mover.homes;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.sites.SiteFacts;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Claims the default home for each table that was made before there were homes, unless it is to {@linkplain KeptAny keep any}. A mover
 * of that home does it, and {@link HomeChange} does the rest.
 */
public final class FirstHomes {
    private final Ports ports;
    private final Settings settings;
    private final HomeClaims claims;
    private final KeptAny keptAny;
    private final Predicate<String> owns;

    /** Names that have been seen without a home, the longest waiting first. */
    private final Set<String> waiting = new LinkedHashSet<>();

    /** By name, an incarnation that keeps {@code any}, which is for good. */
    private final Map<String, Integer> kept = new HashMap<>();

    FirstHomes(Ports ports, Settings settings, HomeClaims claims, Predicate<String> owns) {
        this.ports = ports;
        this.settings = settings;
        this.claims = claims;
        this.keptAny = new KeptAny(ports);
        this.owns = owns;
    }

    /** The first of the placement's sites that serves. */
    public static String defaultFor(Settings settings, String placement) {
        List<String> serving = serving(settings);
        return settings.placements().all().stream()
                .filter(it -> it.name().equals(placement))
                .flatMap(it -> it.sites().stream())
                .filter(serving::contains)
                .findFirst()
                .orElse(serving.get(0));
    }

    /** The sites that can be a home. One that takes orders is always among them. */
    public static List<String> serving(Settings settings) {
        SiteFacts known = settings.siteRegistry().facts();
        return settings.sites().stream()
                .filter(it -> !known.isJoining(it) && !known.leaving().contains(it))
                .toList();
    }

    /** Not at an earlier level, so that an operator who holds the level has time to say which tables keep {@code any}. */
    boolean areGiven() {
        return ports.level().hasReached(FormatLevel.V7) && keptAny.isNeeded();
    }

    void notice(TableFacts facts) {
        if (homelessIn(facts).isPresent()) {
            waiting.add(facts.table());
        }
    }

    /** Until it has a primary, a racing creation with a home may still win. */
    private Optional<TableIncarnation> homelessIn(TableFacts facts) {
        return !areGiven() || !serving(settings).contains(settings.site()) || !owns.test(facts.table())
                ? Optional.empty()
                : facts.current()
                        .filter(it -> facts.homeOf(it).latest().site().isEmpty())
                        .filter(it -> kept.getOrDefault(facts.table(), 0) != it.number())
                        .filter(it -> it.primary()
                                .filter(primary -> defaultFor(settings, primary.placement())
                                        .equals(settings.site()))
                                .isPresent());
    }

    /** @param most claims to make now. A table that fails goes to the back of the queue */
    CompletableFuture<Void> giveSome(int most) {
        return Async.forEach(
                waiting.stream().limit(most).toList(),
                settings.limits().catalogCalls(),
                table -> give(table).handle((given, failure) -> {
                    waiting.remove(table);
                    if (failure != null) {
                        PeriodicTask.reportIfBug(ports, table, failure);
                        waiting.add(table);
                    }
                    return null;
                }));
    }

    boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    private CompletableFuture<Void> give(String table) {
        return claims.catalog()
                .load(table)
                .thenCompose(facts -> homelessIn(facts)
                        .map(it -> keptAny.take(table, it.number())
                                .thenCompose(isTaken -> isTaken
                                        ? claim(table, it.number())
                                        : Async.done().thenRun(() -> kept.put(table, it.number()))))
                        .orElseGet(Async::done));
    }

    /** By every site's facts, so as not to outbid a home that an operator has chosen in another. */
    private CompletableFuture<Void> claim(String table, int incarnation) {
        return claims.catalog()
                .settle(table)
                .thenCompose(facts -> homelessIn(facts)
                        .filter(it -> it.number() == incarnation)
                        .map(it -> claims.make(facts, it, settings.site()).thenAccept(made -> {}))
                        .orElseGet(Async::done));
    }
}
