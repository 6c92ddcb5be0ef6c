package dev.decant.sim.run;

import dev.decant.protocol.documents.PrefixQuery;
import dev.decant.protocol.row.Key;
import dev.decant.sim.machine.SeededRandom;
import java.util.List;
import java.util.stream.IntStream;

/** Every second table of a run has ordered keys: two prefixes, so that pages, pieces and digests all end within a hash. */
final class OrderedTables {
    /** Racing creations ask for either. Both hash these keys alike, so a client need not know which one has won. */
    private static final List<String> SEPARATORS = List.of("/", "/k");

    static final List<Key> KEYS = IntStream.range(0, 12)
            .mapToObj(number -> Key.of((number % 4 == 3 ? "q" : "p") + "/k" + number, "/"))
            .toList();

    private OrderedTables() {}

    static boolean has(String table) {
        return table.hashCode() % 2 != 0;
    }

    static String separatorFor(String table, SeededRandom random) {
        return has(table) ? random.pick(SEPARATORS) : "";
    }

    static PrefixQuery anyQuery(SeededRandom random) {
        PrefixQuery all = new PrefixQuery(random.oneOf("p/k", "p/k", "p/k1", "q/k"), random.chance(0.5));
        return random.chance(0.3) ? all.after(random.pick(KEYS).text()) : all;
    }
}
