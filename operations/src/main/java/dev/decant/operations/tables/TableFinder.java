package dev.decant.operations.tables;

import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.Settings;
import dev.decant.operations.plan.TableSurvey;
import dev.decant.operations.plan.TableSurveyor;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Lists tables otherwise than by the start of their names. */
public record TableFinder(Ports ports, Settings settings, TableCommands tables, TableSurveyor surveyor) {
    /** All but the name put the greatest first. */
    public enum Sort {
        NAME,
        SIZE,
        RATE,
        IDLE
    }

    /** @param groups only the tables whose primary has a shard in one of these */
    public record Search(String prefix, String contains, Sort sort, Optional<Set<Long>> groups) {
        boolean matches(String name) {
            return name.startsWith(prefix) && name.contains(contains);
        }
    }

    /** @param measured only if the search took a survey */
    public record Found(TableStatus table, Optional<TableSurvey.Table> measured) {}

    /** From an earlier page's {@code next}, or from "". A sorted list may change between two of its pages. */
    public CompletableFuture<ResultPage<Found>> find(Search search, String from, int limit) {
        return search.sort == Sort.NAME && search.groups.isEmpty()
                ? byName(search, from, limit)
                : bySurvey(search, from, limit);
    }

    private CompletableFuture<ResultPage<Found>> byName(Search search, String from, int limit) {
        if (search.contains.isEmpty()) {
            return tables.list(search.prefix, from, limit)
                    .thenApply(page -> new ResultPage<>(
                            page.items().stream()
                                    .map(it -> new Found(it, Optional.empty()))
                                    .toList(),
                            page.next()));
        }
        List<String> names = new ArrayList<>();
        return MetadataReads.walk(
                        (key, lines) -> ports.metadata().read(CatalogIndexes.DIRECTORY, key, lines),
                        from.compareTo(search.prefix) > 0 ? from : search.prefix,
                        settings.limits().partitionPageLines(),
                        page -> {
                            page.stream()
                                    .map(MetadataRow::key)
                                    .filter(search::matches)
                                    .forEach(names::add);
                            return CompletableFuture.completedFuture(names.size() <= limit
                                    && page.stream().allMatch(it -> it.key().startsWith(search.prefix)));
                        })
                .thenCompose(walked -> describe(
                        names.stream().limit(limit).toList(),
                        Map.of(),
                        names.stream().skip(limit).findFirst()));
    }

    private CompletableFuture<ResultPage<Found>> bySurvey(Search search, String from, int limit) {
        if (!from.matches("[0-9]{0,9}")) {
            throw new RequestRefused(
                    RequestRefused.Kind.INVALID, "invalid-cursor", "pass a cursor with the search that it came from");
        }
        int skipped = from.isEmpty() ? 0 : Integer.parseInt(from);
        return surveyor.recent().thenCompose(survey -> {
            List<TableSurvey.Table> all = survey.tables().stream()
                    .filter(it -> search.matches(it.name())
                            && search.groups
                                    .map(groups ->
                                            it.primary().runs().stream().anyMatch(run -> groups.contains(run.group())))
                                    .orElse(true))
                    .sorted(Comparator.<TableSurvey.Table>comparingDouble(it -> -figureOf(it, search.sort))
                            .thenComparing(TableSurvey.Table::name))
                    .toList();
            Map<String, TableSurvey.Table> page = new LinkedHashMap<>();
            all.stream().skip(skipped).limit(limit).forEach(it -> page.put(it.name(), it));
            return describe(
                    List.copyOf(page.keySet()),
                    page,
                    Optional.of(String.valueOf(skipped + limit)).filter(any -> skipped + limit < all.size()));
        });
    }

    private static double figureOf(TableSurvey.Table table, Sort sort) {
        return switch (sort) {
            case NAME -> 0;
            case SIZE -> (double) table.bytes();
            case RATE -> table.requestsPerSecond();
            case IDLE -> (double) table.idle().toMillis();
        };
    }

    private CompletableFuture<ResultPage<Found>> describe(
            List<String> names, Map<String, TableSurvey.Table> measured, Optional<String> next) {
        return Async.map(names, tables::describeIfThere)
                .thenApply(all -> new ResultPage<>(
                        all.stream()
                                .flatMap(Optional::stream)
                                .map(it -> new Found(
                                        it,
                                        Optional.ofNullable(
                                                measured.get(it.table().name()))))
                                .toList(),
                        next));
    }
}
