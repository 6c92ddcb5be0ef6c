package dev.decant.protocol.catalog;

import dev.decant.protocol.catalog.Fact.OfRestore.Phase;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The merge: what the facts of one incarnation say about its reverts. Each fact's detail begins with the revert's id.
 *
 * <pre>
 * a site refuses patches and conditions = another site has claimed the table for a revert that has not ended
 * a revert may write                    = every other site has yielded to it, it has no rival, and it is neither stopped nor ended
 * </pre>
 *
 * <p>A patch keeps the version that it found, so a revert's write that crosses it would erase it, however much earlier. Plain writes
 * need no such care: they go above the revert's.
 */
public record TableReverts(int incarnation, List<Fact.OfRestore> facts) {
    /** What a revert is to do about the others. */
    public enum Rivalry {
        WRITES,
        WAITS,
        LOSES
    }

    private record Claim(String id, long mark, String site) {
        boolean isAbove(long otherMark, String otherId) {
            return mark != otherMark ? mark > otherMark : id.compareTo(otherId) > 0;
        }
    }

    public Fact claim(String id, long mark, String site) {
        return fact(Phase.REVERT_CLAIMED, id, HexFormat.of().toHexDigits(mark) + " " + site);
    }

    public Fact yielding(String id, String site) {
        return fact(Phase.REVERT_YIELDED, id, site);
    }

    public Fact writing(String id) {
        return fact(Phase.REVERT_WRITES, id, "");
    }

    public Fact stop(String id, String cause) {
        return fact(Phase.REVERT_STOPPED, id, cause);
    }

    /** @param result empty unless it is done */
    public Fact end(String id, String result) {
        return fact(Phase.REVERT_ENDED, id, result);
    }

    private Fact fact(Phase phase, String id, String rest) {
        return new Fact.OfRestore(incarnation, phase, id + " " + rest);
    }

    private Stream<String[]> all(Phase phase) {
        return facts.stream()
                .filter(it -> it.phase() == phase)
                .map(it -> it.detail().split(" ", 2));
    }

    private Stream<String> said(Phase phase, String id) {
        return all(phase).filter(it -> it[0].equals(id)).map(it -> it[1]);
    }

    private Stream<Claim> openClaims() {
        return all(Phase.REVERT_CLAIMED)
                .filter(it -> endOf(it[0]).isEmpty())
                .map(it -> new Claim(it[0], HexFormat.fromHexDigitsToLong(it[1], 0, 16), it[1].substring(17)));
    }

    public boolean isClaimed(String id) {
        return said(Phase.REVERT_CLAIMED, id).findAny().isPresent();
    }

    public boolean isClaimedOutside(String site) {
        return openClaims().anyMatch(it -> !it.site.equals(site));
    }

    /** Whether that site refuses for this revert's sake, and has yet to say so. */
    public boolean isOwedYield(String id, String site) {
        return openClaims().anyMatch(it -> it.id.equals(id) && !it.site.equals(site))
                && said(Phase.REVERT_YIELDED, id).noneMatch(site::equals);
    }

    public boolean mayHaveWritten(String id) {
        return said(Phase.REVERT_WRITES, id).findAny().isPresent();
    }

    /** Why it is to write no more. */
    public Optional<String> stopOf(String id) {
        return said(Phase.REVERT_STOPPED, id).findFirst();
    }

    /** Its result, which is empty unless it is done. */
    public Optional<String> endOf(String id) {
        return said(Phase.REVERT_ENDED, id).findFirst();
    }

    /** How many reverts have written, and are over. */
    public int finishedWriters() {
        return (int)
                all(Phase.REVERT_WRITES).filter(it -> endOf(it[0]).isPresent()).count();
    }

    /**
     * Two reverts that overlap would each take the other's writes for a client's, and leave a mix of two points. Each claims the table
     * before it takes every site's facts, so at least one sees the other. The later wins, unless the earlier has begun to write.
     *
     * @param writersBefore {@link #finishedWriters} when this one was asked for
     */
    public Rivalry rivalryOf(String id, long mark, int writersBefore) {
        List<Claim> rivals = openClaims().filter(it -> !it.id.equals(id)).toList();
        if (mayHaveWritten(id)) {
            return Rivalry.WRITES;
        }
        if (all(Phase.REVERT_WRITES).count() > writersBefore
                || rivals.stream()
                        .anyMatch(it -> it.isAbove(mark, id) && stopOf(it.id).isEmpty())) {
            return Rivalry.LOSES;
        }
        return rivals.isEmpty() ? Rivalry.WRITES : Rivalry.WAITS;
    }
}
