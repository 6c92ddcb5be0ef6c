package dev.decant.protocol.rounds;

import dev.decant.protocol.row.DocumentVersion;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import java.util.Optional;

/**
 * What a key's ballots know of the timestamps that this site's rounds have left in its row. Two old disks can take the ballots back
 * without a sign, and a repeated request would then be applied again. But the row lies on other disks, and shows a stamp that the
 * ballots do not know.
 *
 * <p>A request is stamped no lower than its reservation, and the row claims that stamp, so every later reservation goes above it. So
 * whatever the clocks show, only a request that was reserved before a forgotten write can be that write.
 *
 * @param known the greatest stamp that these ballots have made or seen
 * @param forgotten the greatest that they have seen, but not made. It is as a rule that of a write whose epoch has been closed
 */
record Stamps(long known, long forgotten) {
    static final Stamps NONE = new Stamps(0, 0);

    /** A claim above this could leave a plain write no greater version. Only a restore brings such stamps. */
    private static final long GREATEST = Version.GREATEST_MICROS / 4;

    private static final int SITE_SHIFT = 56;

    /** For a value from before the format level rose, which is taken to know of all that the row has. */
    static Stamps startingAt(Optional<Row> row, int site) {
        return NONE.making(row, site);
    }

    /** The tag of a turn begins with the number of the site that has made it. */
    static long tagOf(int site, long random) {
        return ((long) site << SITE_SHIFT) | (random & ((1L << SITE_SHIFT) - 1));
    }

    /** The row as the table is to be given it. */
    static Row claimed(Row row, int site) {
        return row.merge(Row.claiming(row.key(), stampIn(row, site)));
    }

    private static long stampIn(Row row, int site) {
        if (!row.isAmended()) {
            return 0;
        }
        DocumentVersion version = row.shownVersion();
        long stamp = Math.max(
                version.seen().getOrDefault(site, 0L),
                version.turn().tag() >>> SITE_SHIFT == site ? version.turn().micros() : 0);
        return stamp <= GREATEST ? stamp : 0;
    }

    /** After a read of the table. A stamp that the row does not claim may be above later reservations, and so proves nothing. */
    Stamps seeing(Optional<Row> read, int site) {
        long shown = read.filter(it -> stampIn(it, site) <= Math.max(it.micros(), it.claim()))
                .map(it -> stampIn(it, site))
                .orElse(0L);
        return shown > known ? new Stamps(shown, shown) : this;
    }

    /** After a request has left the row so. */
    Stamps making(Optional<Row> row, int site) {
        return new Stamps(Math.max(known, row.map(it -> stampIn(it, site)).orElse(0L)), forgotten);
    }
}
