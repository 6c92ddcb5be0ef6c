package dev.decant.protocol.lease;

import static dev.decant.protocol.catalog.Orders.reached;
import static dev.decant.protocol.catalog.Orders.target;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Orders;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.port.LatestVersion;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How an announcement reaches a table that is in demand. The test is the catalog, the replicas and the timers. */
class ViewCacheTest {
    private static final Order CREATION = Orders.creation(1, 1);
    private static final Order MOVE = Orders.move(2, 2);
    private static final Fact CREATED = reached(CREATION, Step.PROMOTED);
    private static final Fact MIRRORING = reached(MOVE, Step.MIRRORING);

    private record Lookup(Storage storage, Key key, CompletableFuture<LatestVersion> answer) {}

    private final List<CompletableFuture<List<MetadataRow>>> loads = new ArrayList<>();
    private final List<Lookup> lookups = new ArrayList<>();
    private final List<Runnable> timers = new ArrayList<>();
    private final Ports ports = new Ports(
            outside(ProtocolLoop.class),
            outside(MetadataStore.class),
            outside(RowStore.class),
            null,
            null,
            (event, subject, detail) -> {},
            null);
    private final ProtocolLimits limits = new ProtocolLimits() {};
    private final ViewCache cache = new ViewCache(ports, "a", new Catalog(ports, limits), limits);
    private ViewCache.Entry first;

    @BeforeEach
    void aRequestUsesTheTable() {
        cache.noteUse("t", Key.of("busy"));
        cache.noteUse("other", Key.of("elsewhere"));
        first = cache.entry("t");
        answerLoad(CREATED);
    }

    @Test
    void requestsGoOnUntilTheNextViewIsLoadedAndItsNewStorageWarm() {
        CompletableFuture<Map<String, ViewCache.Successor>> ahead = cache.loadAhead(List.of("t", "unused"));
        answerLoad(CREATED, MIRRORING);
        assertThat(loads).isEmpty();
        assertThat(ahead).isNotDone();
        assertThat(cache.entry("t")).isSameAs(first).matches(it -> !it.isStale());
        assertThat(lookups).extracting(Lookup::storage).containsExactly(target(MOVE));
        assertThat(lookups).extracting(Lookup::key).containsExactly(Key.of("busy"));

        lookups.get(0).answer.complete(new LatestVersion(0, List.of()));
        cache.replace("t", ahead.getNow(null).get("t"));

        assertThat(first.isStale()).isTrue();
        assertThat(cache.entry("t").view().getNow(null).live()).containsExactly(target(CREATION), target(MOVE));
    }

    @Test
    void aSlowLoadHoldsUpNoAnnouncementAndRequestsThenWaitForIt() {
        CompletableFuture<Map<String, ViewCache.Successor>> ahead = cache.loadAhead(List.of("t"));
        List.copyOf(timers).forEach(Runnable::run);
        cache.replace("t", ahead.getNow(null).get("t"));

        assertThat(first.isStale()).isTrue();
        assertThat(cache.entry("t").view()).isNotDone();
        assertThat(loads).hasSize(1);
    }

    @Test
    void aViewThatWasLoadedBeforeAnotherAnnouncementIsNotTakenUp() {
        CompletableFuture<Map<String, ViewCache.Successor>> ahead = cache.loadAhead(List.of("t"));
        answerLoad(CREATED);
        cache.markStale("t");
        cache.replace("t", ahead.getNow(null).get("t"));

        assertThat(cache.entry("t").view()).isNotDone();
    }

    private void answerLoad(Fact... facts) {
        loads.remove(0).complete(Stream.of(facts).map(Fact::toRow).toList());
    }

    private <T> T outside(Class<T> port) {
        InvocationHandler handler = (proxy, method, arguments) -> switch (method.getName()) {
            case "nanos" -> 0L;
            case "after" -> timers.add((Runnable) arguments[1]);
            case "read" -> {
                loads.add(new CompletableFuture<>());
                yield loads.get(loads.size() - 1);
            }
            case "latest" -> {
                lookups.add(new Lookup((Storage) arguments[0], (Key) arguments[1], new CompletableFuture<>()));
                yield lookups.get(lookups.size() - 1).answer;
            }
            default -> InvocationHandler.invokeDefault(proxy, method, arguments);
        };
        return port.cast(Proxy.newProxyInstance(port.getClassLoader(), new Class<?>[] {port}, handler));
    }
}
