package dev.decant.store.archive;

import dev.decant.protocol.row.HashRange;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names of what one site's replicas of one group keep in a bucket. No other cluster, site, group or shard shares a folder with
 * them, so nothing counts references, and a folder is only ever deleted whole.
 *
 * <pre>
 * archive/CLUSTER/SITE/GROUP/rows/STORAGE-FROM-TO/SHA256    an object
 * archive/CLUSTER/SITE/GROUP/purged/STORAGE-FROM-TO         a <em>tombstone</em>: all replicas have purged that shard
 * </pre>
 */
public record ArchiveNames(long cluster, String site, long group) {
    private static final String ROWS = "/rows/";
    private static final Pattern SHARD = Pattern.compile("([0-9a-f]{32})-([0-3][0-9a-f]{15})-([0-4][0-9a-f]{15})/");
    private static final HexFormat HEX = HexFormat.of();

    /** The two parts {@code CLUSTER/SITE/} of a name. */
    private static String pathOf(long cluster, String site) {
        // A site may have a name that no object can.
        String part = site.matches("[a-z0-9][a-z0-9_.-]*")
                ? site
                : "0:" + HEX.formatHex(site.getBytes(StandardCharsets.UTF_8));
        return HEX.toHexDigits(cluster) + "/" + part + "/";
    }

    /** The folder that has a folder for each shard. */
    public String shards() {
        return "archive/" + pathOf(cluster, site) + Group.nameOf(group) + ROWS;
    }

    public String folderOf(Shard shard) {
        return shards() + shard.storage() + "-" + HEX.toHexDigits(shard.range().from()) + "-"
                + HEX.toHexDigits(shard.range().to()) + "/";
    }

    /** Empty unless the name is that of a shard's folder here, or lies in one. */
    public Optional<Shard> shardOf(String name) {
        Matcher parts = SHARD.matcher(name);
        if (!name.startsWith(shards())
                || !parts.region(shards().length(), name.length()).lookingAt()) {
            return Optional.empty();
        }
        long from = HexFormat.fromHexDigitsToLong(parts.group(2));
        long to = HexFormat.fromHexDigitsToLong(parts.group(3));
        return from < to && to <= HashRange.ALL.to()
                ? Optional.of(new Shard(group, parts.group(1), new HashRange(from, to)))
                : Optional.empty();
    }

    public static boolean hasRows(String name) {
        return name.startsWith("archive/") && name.contains(ROWS);
    }

    /** Of the shard that has this object or folder. */
    public static String tombstoneOf(String name) {
        int rows = name.lastIndexOf(ROWS);
        return name.substring(0, rows) + "/purged/" + name.substring(rows + ROWS.length(), name.lastIndexOf('/'));
    }
}
