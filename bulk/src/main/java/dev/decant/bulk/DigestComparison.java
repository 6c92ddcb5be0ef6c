package dev.decant.bulk;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.stream.Collectors.groupingBy;

import dev.decant.bulk.BulkNode.Digest;
import dev.decant.bulk.BulkNode.Stamp;
import dev.decant.bulk.BulkNode.Tally;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.protocol.port.BulkTransfer.Chunk;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Proves that a quorum of each storage's replicas has every row that a quorum of the other's had, or says where it
 * cannot.
 *
 * <p>Any two quorums of a storage meet, and a replica that answers never loses a row or goes back to an older version.
 * So whichever quorum answers, and however long after the call began, it shows every such row or a later version. It is
 * enough that a quorum of the other storage has what it shows, and that is tried in two ways:
 *
 * <ol>
 *   <li>Both quorums digest small buckets. Where all the digests are equal, all hold the same rows.
 *   <li>Elsewhere, mostly because a client wrote in the meantime, the replicas list their versions. The source lists
 *       before the target, and if need be after it too, so that a write which reaches both does not look missing.
 * </ol>
 */
final class DigestComparison {
    private static final int ROWS_A_BUCKET = 16;
    private static final int MAX_BUCKETS = 16_384;

    /** Fewer are read sooner than all replicas are asked what they remember. */
    private static final int LEAST_ROWS_TO_RECALL = 1024;

    /**
     * No more than twice this many rows are listed at once. A bucket that has more stays unproven, and so
     * does every unequal one once this many keys are in doubt.
     */
    private static final int MAX_LISTED_ROWS = 8_192;

    private final ChunkPlan reach;
    private final ReplicaReader source;
    private final ReplicaReader target;
    private final SortedSet<Key> lacking = new TreeSet<>();
    private final SortedSet<Key> surplus = new TreeSet<>();
    private final List<HashRange> unproven = new ArrayList<>();

    DigestComparison(ChunkPlan reach) {
        this.reach = reach;
        this.source = reach.source();
        this.target = reach.target();
    }

    Chunk run() {
        List<HashRange> buckets = target.layout().cut(source.layout().cut(evenBuckets()));
        boolean recall = reach.rows() >= LEAST_ROWS_TO_RECALL;
        CompletableFuture<List<List<Digest>>> digesting =
                supplyAsync(() -> target.digests(buckets, recall), target.executor());
        List<List<Digest>> ofSource = source.digests(buckets, recall);
        List<List<Digest>> ofTarget = RpcThreads.await(digesting);

        Tally seen = Tally.NONE;
        List<HashRange> unequal = new ArrayList<>();
        long unequalRows = 0;
        for (int i = 0; i < buckets.size(); i++) {
            List<Digest> digests = new ArrayList<>(ofSource.get(i));
            digests.addAll(ofTarget.get(i));
            seen = seen.plus(digests.get(0).tally());
            if (digests.stream().allMatch(digests.get(0)::equals)) {
                continue;
            }
            long rows = digests.stream()
                    .mapToLong(digest -> digest.tally().rows())
                    .max()
                    .orElseThrow();
            if (rows > MAX_LISTED_ROWS || lacking.size() + surplus.size() > MAX_LISTED_ROWS) {
                unproven.add(buckets.get(i));
                continue;
            }
            unequal.add(buckets.get(i));
            unequalRows += rows;
            if (unequalRows > MAX_LISTED_ROWS) {
                compareVersions(unequal);
                unequal.clear();
                unequalRows = 0;
            }
        }
        compareVersions(unequal);

        return new Chunk(
                reach.range().to(),
                seen.rows(),
                seen.bytes(),
                List.copyOf(lacking),
                List.copyOf(surplus),
                RangeLists.joined(unproven));
    }

    private List<HashRange> evenBuckets() {
        HashRange range = reach.range();
        long count = Math.min(MAX_BUCKETS, reach.rows() / ROWS_A_BUCKET + 1);
        long width = (range.to() - range.from()) / count + 1;
        List<HashRange> buckets = new ArrayList<>();
        for (long from = range.from(); from < range.to(); from += width) {
            buckets.add(new HashRange(from, Math.min(range.to(), from + width)));
        }
        return buckets;
    }

    private void compareVersions(List<HashRange> buckets) {
        List<Listing> ofSource = Listing.of(source, buckets);
        List<Listing> ofTarget = Listing.of(target, buckets);
        List<HashRange> unsettled = new ArrayList<>();
        List<Map<Key, Stamp>> owedBySource = new ArrayList<>();
        for (int i = 0; i < buckets.size(); i++) {
            lacking.addAll(ofTarget.get(i).missing(ofSource.get(i).due()).keySet());
            Map<Key, Stamp> owed = ofSource.get(i).missing(ofTarget.get(i).due());
            if (!owed.isEmpty()) {
                unsettled.add(buckets.get(i));
                owedBySource.add(owed);
            }
        }
        List<Listing> ofSourceAgain = Listing.of(source, unsettled);
        for (int i = 0; i < unsettled.size(); i++) {
            surplus.addAll(ofSourceAgain.get(i).missing(owedBySource.get(i)).keySet());
        }
    }

    /** For each key of one bucket, its versions on the replicas that answered, the latest first. */
    private record Listing(ShardOwners holders, int answers, Map<Key, List<Stamp>> versions) {
        /** All replicas are asked, as one may have missed a load. */
        static List<Listing> of(ReplicaReader storage, List<HashRange> buckets) {
            List<List<List<Stamp>>> stamps = storage.poll(
                    buckets,
                    ShardOwners::lastingQuorum,
                    holders -> holders.replicas().size(),
                    BulkNode::listRows);
            return IntStream.range(0, buckets.size())
                    .mapToObj(i -> of(storage.holders(buckets.get(i)), stamps.get(i)))
                    .toList();
        }

        private static Listing of(ShardOwners holders, List<List<Stamp>> replicas) {
            Map<Key, List<Stamp>> versions = replicas.stream()
                    .flatMap(List::stream)
                    .sorted(Stamp.ORDER.reversed())
                    .collect(groupingBy(Stamp::key));
            return new Listing(holders, replicas.size(), versions);
        }

        /** The latest versions that a quorum may have had, if the replicas that did not answer had them too. */
        Map<Key, Stamp> due() {
            int copies = Math.max(1, holders.quorum() - (holders.replicas().size() - answers));
            Map<Key, Stamp> due = new HashMap<>();
            versions.keySet().forEach(key -> latestOn(copies, key).ifPresent(version -> due.put(key, version)));
            return due;
        }

        /** Those of the versions that no quorum has been seen to have reached. */
        Map<Key, Stamp> missing(Map<Key, Stamp> due) {
            Map<Key, Stamp> missing = new HashMap<>(due);
            missing.keySet()
                    .removeIf(key -> latestOn(holders.lastingQuorum(), key)
                            .filter(held -> Stamp.ORDER.compare(held, requireNonNull(due.get(key))) >= 0)
                            .isPresent());
            return missing;
        }

        private Optional<Stamp> latestOn(int copies, Key key) {
            return versions.getOrDefault(key, List.of()).stream()
                    .skip(copies - 1)
                    .findFirst();
        }
    }
}
