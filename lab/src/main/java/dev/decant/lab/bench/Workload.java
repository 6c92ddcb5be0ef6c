package dev.decant.lab.bench;

import dev.decant.lab.history.Table;
import dev.decant.lab.load.ReviewDocuments;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tables of the benchmarks. Their sizes are the same in every run; their documents are not. */
final class Workload {
    /** Key and document, as a move counts them. */
    static final double BYTES_PER_DOC = IntStream.range(0, 20_000)
            .map(key -> ReviewDocuments.key(key).length() + ReviewDocuments.document("moving-00", key, key).length)
            .average()
            .orElseThrow();

    private static final int DOCS_PER_SHARD = 16_384;

    /** A table, and where it is to go. */
    record PlannedMove(Table table, String placement, int shards) {
        /** To where the table was created. */
        PlannedMove back() {
            return new PlannedMove(table, table.placement(), table.shards());
        }
    }

    private Workload() {}

    /** The n-th table has 1/n^skew of the first's size. */
    static List<Table> heavyTailed(String prefix, int count, double megabytes, double skew) {
        double weights = IntStream.rangeClosed(1, count)
                .mapToDouble(n -> Math.pow(n, -skew))
                .sum();
        double largest = megabytes * 1e6 / BYTES_PER_DOC / weights;
        return IntStream.range(0, count)
                .mapToObj(n -> table(prefix, n, (int) Math.ceil(largest * Math.pow(n + 1, -skew))))
                .toList();
    }

    static List<Table> alike(String prefix, int count, int docs) {
        return IntStream.range(0, count).mapToObj(n -> table(prefix, n, docs)).toList();
    }

    private static Table table(String prefix, int number, int docs) {
        int shards = Integer.highestOneBit(Math.max(1, docs / DOCS_PER_SHARD));
        return new Table("%s-%02d".formatted(prefix, number), "hot", shards, docs);
    }

    /** In turn: another placement and more shards, another placement alone, more shards alone. */
    static List<PlannedMove> trips(List<Table> tables) {
        return IntStream.range(0, tables.size())
                .mapToObj(n -> new PlannedMove(
                        tables.get(n),
                        n % 3 == 2 ? "hot" : "cold",
                        tables.get(n).shards() * (n % 3 == 1 ? 1 : 4)))
                .toList();
    }

    /** It retains nothing, so that the next batch has to copy again, and the purges are counted. */
    static String plan(Stream<PlannedMove> moves) {
        return moves.map(it ->
                        "%s placement=%s shards=%d retain=0s\n".formatted(it.table.name(), it.placement, it.shards))
                .collect(Collectors.joining());
    }

    /** The others, with the movers spread evenly among them from the second place on. */
    static List<Table> interleaved(List<Table> others, List<Table> moving) {
        List<Table> all = new ArrayList<>();
        int taken = 0;
        for (int n = 0; n < moving.size(); n++) {
            int until = Math.min(others.size(), 1 + (int) ((long) n * others.size() / moving.size()));
            all.addAll(others.subList(taken, until));
            all.add(moving.get(n));
            taken = until;
        }
        all.addAll(others.subList(taken, others.size()));
        return all;
    }

    /** Every other one is cold, as in production, so that the JIT has seen both placements read. */
    static List<Table> still(int count, int docs) {
        return IntStream.range(0, count)
                .mapToObj(n -> new Table("still-%02d".formatted(n), n % 2 == 0 ? "hot" : "cold", 1, docs))
                .toList();
    }

    static long docs(List<Table> tables) {
        return tables.stream().mapToLong(Table::docs).sum();
    }
}
