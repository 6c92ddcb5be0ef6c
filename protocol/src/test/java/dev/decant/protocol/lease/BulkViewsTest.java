package dev.decant.protocol.lease;

import static dev.decant.protocol.catalog.Orders.facts;
import static dev.decant.protocol.catalog.Orders.reached;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.CompactView;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Orders;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.level.ClusterLevel;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** When a cache loads views in bulk, and which of them it may use. The test is the catalog. */
class BulkViewsTest {
    private static final Fact CREATED = reached(Orders.creation(1, 1), Step.PROMOTED);

    private final List<CompletableFuture<Map<String, byte[]>>> passes = new ArrayList<>();
    private final Ports ports = new Ports(
            outside(ProtocolLoop.class),
            outside(MetadataStore.class),
            null,
            null,
            null,
            (event, subject, detail) -> {},
            outside(ClusterLevel.class));
    private final ProtocolLimits limits = new ProtocolLimits() {
        @Override
        public int missesWhenCold() {
            return 2;
        }

        @Override
        public int viewSlices() {
            return 1;
        }
    };
    private final ViewCache cache = new ViewCache(ports, "a", new Catalog(ports, limits), limits);
    private boolean hasLevel = true;
    private final List<CompletableFuture<List<MetadataRow>>> slowLoads = new ArrayList<>();
    private boolean areLoadsSlow;
    private int loads;

    @Test
    void aCacheThatKeepsMissingLoadsAllViewsOnce() {
        cache.entry("first");
        assertThat(passes).isEmpty();
        cache.entry("second");
        answer(0, "t");

        assertThat(needsLoad("t")).isFalse();
        assertThat(cache.entry("t").view().join()).isEqualTo(facts(CREATED).viewIn("a"));
        assertThat(Stream.of("u", "v", "w")).allMatch(this::needsLoad);
        assertThat(passes).hasSize(1);
    }

    @Test
    void whatWasAnnouncedOrShownDuringOrAfterAPassIsLoadedAnew() {
        miss("first", "second");
        cache.markStale("announced");
        cache.noticed(facts(CREATED));
        answer(0, "announced", facts(CREATED).table(), "later", "untouched");
        cache.markStale("later");

        assertThat(Stream.of("announced", facts(CREATED).table(), "later")).allMatch(this::needsLoad);
        assertThat(needsLoad("untouched")).isFalse();
    }

    @Test
    void aFlushEndsWhatPassesHaveBroughtOrWillBring() {
        miss("first", "second");
        answer(0, "t");
        cache.markAllStale("a gap");
        miss("first", "second");
        cache.markAllStale("a gap");
        answer(1, "u");

        assertThat(Stream.of("t", "u")).allMatch(this::needsLoad);
    }

    @Test
    void besideAPassFewTablesAreLoadedAloneAndTheOthersTakeWhatComesFirst() {
        miss("first", "second");
        areLoadsSlow = true;
        assertThat(Stream.of("a", "b")).allMatch(this::needsLoad);
        assertThat(Stream.of("next", "brought", "announced", "moving")).noneMatch(this::needsLoad);
        ViewCache.Entry announced = cache.entry("announced");

        slowLoads.get(0).complete(List.of(CREATED.toRow()));
        assertThat(slowLoads).as("with that of the next").hasSize(3);
        cache.markStale("announced");
        assertThat(announced.isStale()).isTrue();
        answer(0, "brought", "announced");

        assertThat(cache.entry("brought").view()).isCompleted();
        assertThat(announced.view()).isNotDone();
        assertThat(slowLoads)
                .as("with those of the announced and the moving one")
                .hasSize(5);
    }

    @Test
    void aPassThatFailsIsTriedAgainAfterMoreMisses() {
        miss("first", "second");
        passes.get(0).completeExceptionally(new Unavailable("no quorum"));
        miss("third");
        assertThat(passes).hasSize(1);
        miss("fourth");
        assertThat(passes).hasSize(2);
    }

    @Test
    void nodesOfAnEarlierLevelAreNotAsked() {
        hasLevel = false;
        miss("first", "second", "third");
        assertThat(passes).isEmpty();
    }

    private void miss(String... tables) {
        Stream.of(tables).forEach(cache::entry);
    }

    private boolean needsLoad(String table) {
        int before = loads;
        cache.entry(table);
        return loads > before;
    }

    private void answer(int pass, String... tables) {
        byte[] view = CompactView.of(facts(CREATED), "a").orElseThrow();
        passes.get(pass).complete(Stream.of(tables).collect(Collectors.toMap(it -> it, it -> view)));
    }

    private <T> T outside(Class<T> port) {
        InvocationHandler handler = (proxy, method, arguments) -> switch (method.getName()) {
            case "nanos" -> 0L;
            case "hasReached" -> hasLevel;
            case "execute" -> {
                ((Runnable) arguments[0]).run();
                yield null;
            }
            case "read" -> {
                loads++;
                if (areLoadsSlow) {
                    slowLoads.add(new CompletableFuture<>());
                    yield slowLoads.get(slowLoads.size() - 1);
                }
                yield CompletableFuture.completedFuture(List.of(CREATED.toRow()));
            }
            case "readViews" -> {
                passes.add(new CompletableFuture<>());
                yield passes.get(passes.size() - 1);
            }
            default -> InvocationHandler.invokeDefault(proxy, method, arguments);
        };
        return port.cast(Proxy.newProxyInstance(port.getClassLoader(), new Class<?>[] {port}, handler));
    }
}
