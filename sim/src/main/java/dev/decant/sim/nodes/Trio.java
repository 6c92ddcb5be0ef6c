package dev.decant.sim.nodes;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One site's replicas of one group, and any that they have replaced. */
public final class Trio {
    private record Pair(Member one, Member other) {}

    /** The disks of a quorum, at a moment when it was one. */
    private record Witness(DiskImage one, DiskImage other) {}

    private final long group;
    private final int site;
    private final List<Member> members = new ArrayList<>();
    private final List<Witness> witnesses = new ArrayList<>();
    private final Set<Member> emptied = new HashSet<>();

    /** Its disks as they were before each loss, until all have joined again. */
    private final List<DiskImage> beforeLosses = new ArrayList<>();

    private boolean isBroken;

    private boolean hasVoted;

    Trio(long group, int site) {
        this.group = group;
        this.site = site;
    }

    public long group() {
        return group;
    }

    public int site() {
        return site;
    }

    public List<Member> members() {
        return members;
    }

    public int seats() {
        int seats = 0;
        for (Member member : members) {
            seats = Math.max(seats, member.id().seat() + 1);
        }
        return seats;
    }

    /** A quorum of its seats has lost data, and not all have joined since. That is beyond what the store promises to survive. */
    public boolean isBroken() {
        return isBroken;
    }

    /** Whether one of its lost disks is an old copy, which may look as if it had only lost its power. */
    public boolean hasOldDisk() {
        return members.stream().anyMatch(it -> it.hasLostData && !emptied.contains(it));
    }

    public IntStream votingSeats() {
        return votingSeats(any -> true);
    }

    /** Without those of a node that has just heard of its removal, and is about to end them. */
    long lastingVotes() {
        return votingSeats(it -> !it.node().isOut()).count();
    }

    private IntStream votingSeats(Predicate<Member> counts) {
        return members.stream()
                .filter(it -> it.vote().isPresent() && !isSuperseded(it) && counts.test(it))
                .mapToInt(it -> it.id().seat())
                .distinct();
    }

    /** Whether two of its seats have met with nothing that calls for a join, and so must vote whatever has become of the third. */
    boolean needsNoOperator() {
        return IntStream.range(0, seats())
                        .filter(seat -> {
                            List<Member> holders = members.stream()
                                    .filter(it -> it.id().seat() == seat && !isSuperseded(it))
                                    .toList();
                            return holders.stream().anyMatch(it -> it.hasVoted)
                                    && holders.stream().noneMatch(Trio::hasCauseToJoin);
                        })
                        .count()
                >= 2;
    }

    /** A term that a lost disk had announced can reach a neighbour at any later time. */
    private static boolean hasCauseToJoin(Member member) {
        return member.hasRebooted
                || member.folder().replacements() > 0
                || member.node().isOut();
    }

    /** Whether it would still be within the limit if these lost their data too. */
    public boolean survives(Predicate<Member> losers) {
        return members.stream()
                        .filter(it -> (it.hasLostData || losers.test(it)) && !isSuperseded(it))
                        .map(it -> it.id().seat())
                        .distinct()
                        .count()
                < Math.min(2, seats());
    }

    public boolean isSuperseded(Member member) {
        for (Member other : members) {
            if (other.isAdmitted
                    && other.id().seat() == member.id().seat()
                    && other.id().rank() > member.id().rank()) {
                return true;
            }
        }
        return member.hasLeft;
    }

    public Optional<Row> onAnyDisk(Shard shard, Key key) {
        return members.stream().flatMap(it -> it.row(shard, key).stream()).reduce(Row::merge);
    }

    /** Each key's greatest version on any of its disks, now or before the losses that it has yet to make good. */
    public Map<Key, Version> had(Shard shard) {
        Map<Key, Version> had = new TreeMap<>();
        Stream.concat(
                        beforeLosses.stream(),
                        members.stream().map(it -> it.folder().image()))
                .flatMap(disk -> disk.rows(shard, shard.range()).stream())
                .forEach(row -> had.merge(row.key(), row.version(), BinaryOperator.maxBy(Comparator.naturalOrder())));
        return had;
    }

    /** On the disks that stand for its seats. */
    Optional<Row> onAnySeat(Shard shard, Key key) {
        return members.stream()
                .filter(it -> it.isAdmitted && !isSuperseded(it))
                .flatMap(it -> it.row(shard, key).stream())
                .reduce(Row::merge);
    }

    /** A replaced replica's folder is left out, as no read reaches it. */
    public List<Row> visible(Shard shard, HashRange range) {
        Map<Key, Row> merged = new TreeMap<>();
        members.stream()
                .filter(it -> !isSuperseded(it))
                .forEach(member -> member.folder()
                        .image()
                        .rows(shard, range)
                        .forEach(row -> merged.merge(row.key(), row, Row::merge)));
        return List.copyOf(merged.values());
    }

    /** What the least informed quorum has. If there is none, it is what any disk has, as joins may yet bring that. */
    public Optional<Row> assured(Shard shard, Key key) {
        Optional<Row> least = onAnyDisk(shard, key);
        for (Pair pair : answeringQuorums(shard)) {
            Optional<Row> read = Stream.of(pair.one, pair.other)
                    .flatMap(it -> it.row(shard, key).stream())
                    .reduce(Row::merge);
            least = least.flatMap(one -> read.map(other -> one.isNewerThan(other) ? other : one));
        }
        return least;
    }

    /** Once faults have ended. A group that lost a node before it ever voted belongs to no placement. */
    boolean mustVote(ReplicaId replica, boolean ringHasDead) {
        if (ringHasDead && !hasVoted) {
            return false;
        }
        boolean isLast = members.stream()
                .noneMatch(it -> it.id().seat() == replica.seat() && it.id().rank() > replica.rank());
        boolean isBesideTheDead = members.stream().anyMatch(it -> it.node().isOut() && !isSuperseded(it));
        return isLast && !(isBesideTheDead && lastingVotes() >= 2);
    }

    boolean hasVoted() {
        return hasVoted;
    }

    /** A node that has been removed votes no more than a dead one. */
    boolean waitsForTheDead(boolean orTheRemoved) {
        return hasVoted
                && lastingVotes() < Math.min(2, seats())
                && members.stream()
                        .anyMatch(it ->
                                (orTheRemoved ? it.node().isOut() : it.node().isDead()) && !isSuperseded(it));
    }

    public boolean mayAnswer(Shard shard) {
        return !answeringQuorums(shard).isEmpty();
    }

    public boolean isReadable(Shard shard) {
        return !servingQuorums(shard).isEmpty();
    }

    /** The greatest version that a quorum had logged at some loss in the group, since this trio was last broken. */
    Optional<Version> durable(Shard shard, Key key) {
        return witnesses.stream()
                .flatMap(it -> it
                        .one
                        .loggedRow(shard, key)
                        .flatMap(one ->
                                it.other.loggedRow(shard, key).map(other -> one.isNewerThan(other) ? other : one))
                        .stream())
                .map(Row::version)
                .max(Comparator.naturalOrder());
    }

    void noteDurable() {
        if (!isBroken) {
            quorums(it -> true)
                    .forEach(it -> witnesses.add(new Witness(
                            it.one.folder().image(), it.other.folder().image())));
        }
    }

    void noteDisks() {
        members.forEach(it -> beforeLosses.add(it.folder().image()));
    }

    void lost(Member member) {
        member.hasLostData = true;
        if (member.folder().image().equals(DiskImage.EMPTY)) {
            emptied.add(member);
        } else {
            emptied.remove(member);
        }
        isBroken |= !survives(other -> false);
        if (isBroken) {

            witnesses.clear();
        }
    }

    void joined(Member member) {
        member.hasLostData = false;
        emptied.remove(member);
        member.isAdmitted = true;
        member.owesJoin = false;
        member.hasRebooted = false;
        member.hasVoted = true;
        hasVoted = true;
        if (members.stream().noneMatch(it -> it.hasLostData && !isSuperseded(it))) {
            isBroken = false;
            beforeLosses.clear();
        }
    }

    private List<Pair> servingQuorums(Shard shard) {
        return quorums(it -> it.serves(shard));
    }

    /** A replica that lacks only the fill may second one that has it. */
    private List<Pair> answeringQuorums(Shard shard) {
        return quorums(it -> !it.folder().stateOf(shard).isSealed()).stream()
                .filter(it -> it.one.serves(shard) || it.other.serves(shard))
                .toList();
    }

    private List<Pair> quorums(Predicate<Member> answers) {
        List<Member> asked = members.stream().filter(answers).toList();
        List<Pair> quorums = new ArrayList<>();
        int apart = seats() == 1 ? 0 : 1;
        for (int i = 0; i < asked.size(); i++) {
            for (int j = i + apart; j < (apart == 0 ? i + 1 : asked.size()); j++) {
                if (areQuorum(asked.get(i), asked.get(j))) {
                    quorums.add(new Pair(asked.get(i), asked.get(j)));
                }
            }
        }
        return quorums;
    }

    /** Two that have lost nothing count even while they are down, as nothing need happen to their disks before they vote. */
    private boolean areQuorum(Member one, Member other) {
        if (isWhole(one) && isWhole(other)) {
            return true;
        }
        return one.vote()
                .flatMap(voice -> other.vote().filter(it -> one.equals(other) || voice.agreesWith(it)))
                .isPresent();
    }

    private boolean isWhole(Member member) {
        return !isBroken && member.isAdmitted && !member.owesJoin && !member.hasLostData && !isSuperseded(member);
    }

    @Override
    public String toString() {
        return members.toString();
    }
}
