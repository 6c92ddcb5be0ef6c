package dev.decant.store.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.row.Key;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/**
 * Keeps a {@link Lineage} from growing with every move of its table.
 *
 * <p>A fill hands on the parts of its source and of the copy before that. For the rest it hands on a <em>digest</em> of the source's
 * lineage, which says "I have the unlogged rows of that storage's replicas whose lineage is exactly this". A digest is a part like any
 * other, under a name that no storage has. So whoever lacks it is taken to lack rows, and forgetting can only make a carry compare in full.
 */
public final class Ancestry {
    /** It sorts before every storage's id. */
    private static final String DIGEST = "-";

    /** Besides the source. A copy that is still retained after more moves than this is compared in full at its purge. */
    private static final int EARLIER_STORAGES = 1;

    private Ancestry() {}

    /**
     * What a fill leaves in the target.
     *
     * @param mark the source's
     */
    public static Lineage handedOn(Shard source, Lineage mark, Shard target) {
        // A shard that is filled anew from another copy learns only in this way what it has of its own logs.
        Set<String> kept = new HashSet<>(List.of(source.storage(), target.storage()));
        mark.hashesByStorage().keySet().stream()
                .filter(it -> !it.startsWith(DIGEST) && !kept.contains(it))
                .sorted(Comparator.reverseOrder())
                .limit(EARLIER_STORAGES)
                .toList()
                .forEach(kept::add);
        return mark.only(name -> kept.contains(storageOf(name))).raise(digestOf(source, mark));
    }

    /** Whoever covers this has all that fills have brought to the shard, as if it covered the whole lineage. */
    public static Lineage summaryOf(ShardRecord record) {
        return record.lineage()
                .only(record.shard().storage()::equals)
                .raise(digestOf(record.shard(), record.lineage()));
    }

    /**
     * The name tells only which storages the shard descends from. Sites agree in that unless one has reopened a lost shard, and movers
     * find such a difference by the names. The vector tells the positions too.
     */
    private static Lineage digestOf(Shard shard, Lineage lineageOrMark) {
        Lineage others =
                lineageOrMark.only(name -> !name.equals(shard.storage())).within(shard.range());
        long names = Key.digest(others.hashesByStorage().toString().getBytes(UTF_8));
        return Lineage.NONE
                .raise(
                        DIGEST + shard.storage() + DIGEST + HexFormat.of().toHexDigits(names),
                        LogVector.of(Key.digest(Tagged.encode(others)), 1))
                .within(shard.range());
    }

    private static String storageOf(String name) {
        return name.startsWith(DIGEST) ? name.substring(DIGEST.length(), name.lastIndexOf(DIGEST)) : name;
    }
}
