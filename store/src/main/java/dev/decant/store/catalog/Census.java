package dev.decant.store.catalog;

import dev.decant.protocol.lease.HeartbeatTable;
import dev.decant.protocol.lease.Runs;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.level.Release;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.format.NodeRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks the nodes of every remaining site which release they run, and reads there which servers and movers have heartbeats. */
public final class Census {
    private static final int PAGE_LINES = 1000;
    private static final int MOST_NAMED = 20;
    private static final Duration RECENT = Duration.ofSeconds(2);

    /** @param release empty if the node did not answer */
    public record Node(NodeRef node, Optional<Release> release) {}

    /** A row of heartbeats. Its process may have died: the row then stays for some minutes, and its counter stands still. */
    public record Run(String site, Runs.Kind kind, String id, long counter) {
        public String name() {
            return HeartbeatTable.nameOf(id);
        }

        public Release release() {
            return Runs.releaseOf(id);
        }

        String inWords() {
            return "%s %s of %s (%s)"
                    .formatted(
                            kind.name().toLowerCase(Locale.ROOT),
                            name(),
                            site,
                            release().name());
        }
    }

    /** @param unread the sites whose heartbeats could not be read */
    public record Count(List<Node> nodes, List<Run> runs, List<String> unread) {
        boolean nodesKnow(FormatLevel level) {
            return nodesBelow(level).findAny().isEmpty();
        }

        List<Run> runsBelow(FormatLevel level) {
            return runs.stream().filter(it -> !it.release().knows(level.code())).toList();
        }

        private Stream<Node> nodesBelow(FormatLevel level) {
            return nodes.stream()
                    .filter(it ->
                            it.release.filter(runs -> runs.knows(level.code())).isEmpty());
        }

        /** For an operator. It leaves out a run whose name a later release has taken, as that run has nearly always ended. */
        public List<String> lagging(FormatLevel level) {
            List<String> all = new ArrayList<>();
            unread.forEach(site -> all.add("site " + site + " (no answer)"));
            nodesBelow(level)
                    .forEach(it -> all.add("node %s (%s)"
                            .formatted(
                                    it.node.name(),
                                    it.release.map(Release::name).orElse("no answer"))));
            runsBelow(level).stream()
                    .filter(old -> runs.stream()
                            .noneMatch(it -> it.site.equals(old.site)
                                    && it.name().equals(old.name())
                                    && it.release().knows(level.code())))
                    .map(Run::inWords)
                    .distinct()
                    .forEach(all::add);
            return all;
        }
    }

    private final StoreClient store;
    private @Nullable CompletableFuture<Count> last;
    private long lastEnded;

    Census(StoreClient store) {
        this.store = store;
    }

    /** One that is under way or has just ended, so that a flood of requests does not become a flood of calls to every node. */
    public CompletableFuture<Count> recent() {
        if (last == null || (last.isDone() && store.loop().nanos() - lastEnded > RECENT.toNanos())) {
            last = take().whenComplete(
                            (count, failure) -> lastEnded = store.loop().nanos());
        }
        return last.copy();
    }

    CompletableFuture<Count> take() {
        List<Run> runs = new ArrayList<>();
        List<String> unread = new ArrayList<>();
        CompletableFuture<?> heartbeats = store.sites()
                .thenCompose(sites -> Async.map(
                        sites,
                        site -> runsIn(site)
                                .handle((found, failure) -> failure == null ? runs.addAll(found) : unread.add(site))));
        return nodes().thenCompose(nodes -> Async.map(nodes, this::ask))
                .thenCombine(
                        heartbeats,
                        (nodes, read) -> new Count(
                                nodes,
                                runs.stream()
                                        .sorted(Comparator.comparing(Run::site).thenComparing(Run::id))
                                        .toList(),
                                unread.stream().sorted().toList()));
    }

    /** Those that ought to be running in the sites that remain. */
    CompletableFuture<List<NodeRef>> nodes() {
        return store.sites()
                .thenCombine(
                        store.nodes().inService(store.metadata()::read),
                        (sites, nodes) -> nodes.stream()
                                .filter(it -> sites.contains(it.site()))
                                .toList());
    }

    private CompletableFuture<Node> ask(NodeRef node) {
        return store.quorums()
                .patient()
                .call(node, NodeCalls.GREET, Call.NOTHING, store.limits().callTimeout())
                .handle((greeting, failure) -> new Node(
                        node,
                        Optional.ofNullable(greeting)
                                .filter(it -> it.node().name().equals(node.name()))
                                .map(it -> Release.of(it.release(), it.knownLevel()))));
    }

    private CompletableFuture<List<Run>> runsIn(String site) {
        return Async.map(
                        List.of(Runs.Kind.values()),
                        kind -> heartbeatsIn(site, kind)
                                .thenApply(rows -> rows.stream().map(it -> new Run(site, kind, it.key(), it.stamp()))))
                .thenApply(kinds -> kinds.stream().flatMap(it -> it).toList());
    }

    private CompletableFuture<List<MetadataRow>> heartbeatsIn(String site, Runs.Kind kind) {
        return MetadataReads.all(store.catalogOf(site), kind.partition(), PAGE_LINES);
    }

    static String inWords(List<String> lagging) {
        return String.join(", ", lagging.subList(0, Math.min(MOST_NAMED, lagging.size())))
                + (lagging.size() > MOST_NAMED ? " and " + (lagging.size() - MOST_NAMED) + " more" : "");
    }
}
