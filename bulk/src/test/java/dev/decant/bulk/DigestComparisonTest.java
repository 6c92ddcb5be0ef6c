package dev.decant.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.BulkTransfer.Chunk;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DigestComparisonTest {
    private static final List<Key> KEYS =
            IntStream.range(0, 200).mapToObj(n -> Key.of("key-" + n)).toList();
    private static final Key KEY = KEYS.get(7);
    private static final HashRange JUST_THAT_KEY = new HashRange(KEY.hash(), KEY.hash() + 1);
    private static final Version OLD = new Version(1, 5);
    private static final Version NEW = new Version(1, -5);

    private FakeRing source = new FakeRing(3, 2);
    private FakeRing target = new FakeRing(3, 8);

    /** Those that a carry heeds. */
    private final List<HashRange> doubtsOfTarget = new ArrayList<>();

    @Property(tries = 60)
    void whatIsNotDoubtedIsOnAQuorumOfBothOrOfNeither(@ForAll long seed) {
        Random random = new Random(seed);
        source = new FakeRing(3 + random.nextInt(4), 1 << random.nextInt(5));
        target = new FakeRing(3 + random.nextInt(4), 1 << random.nextInt(5));
        for (FakeRing ring : List.of(source, target)) {
            for (Key key : KEYS) {
                boolean disturbed = random.nextInt(20) == 0;
                for (int replica = 0; replica < 3; replica++) {
                    if (!disturbed || random.nextBoolean()) {
                        ring.put(key, disturbed && random.nextBoolean() ? NEW : OLD, replica);
                    }
                }
            }
            ring.down.add(random.nextInt(8));
            ring.sampledRows = random.nextBoolean() ? 200 : 2_000;
            random.ints(3, 0, 6).forEach(ring.recalling::add);
        }

        List<HashRange> doubts = doubts();
        for (Key key : KEYS) {
            for (Version version : List.of(OLD, NEW)) {
                if (doubts.stream().noneMatch(d -> d.contains(key.hash()))) {
                    assertThat(target.replicasWith(key, version) >= 2)
                            .isEqualTo(source.replicasWith(key, version) >= 2);
                }
                if (source.replicasWith(key, version) >= 2 && target.replicasWith(key, version) < 2) {
                    assertThat(doubtsOfTarget).anyMatch(d -> d.contains(key.hash()));
                }
            }
        }
    }

    @Example
    void oneReplicaThatIsAheadOrEmptyLeavesNoDoubt() {
        KEYS.forEach(key -> source.put(key, OLD, 0, 1, 2));
        KEYS.forEach(key -> target.put(key, OLD, 0, 2));
        target.put(KEY, NEW, 0);
        source.put(Key.of("on one replica"), NEW, 1);

        assertThat(doubts()).isEmpty();
    }

    @Example
    void aMissedWriteIsDoubtedAlone() {
        copyAll();
        source.put(KEY, NEW, 1, 2);
        target.put(KEY, NEW, 1);

        assertThat(doubts()).containsExactly(JUST_THAT_KEY);
    }

    @Example
    void anotherTextOfTheSameVersionIsDoubted() {
        source.put(KEY, OLD, 0, 1, 2);
        target.put(KEY, OLD, 0, 1, 2);
        source.checksum = -1;

        assertThat(doubts()).containsExactly(JUST_THAT_KEY);
    }

    @Example
    void aWriteThatOnlyTheTargetHasIsDoubtedAlone() {
        copyAll();
        target.put(KEY, NEW, 1, 2);

        assertThat(doubts()).containsExactly(JUST_THAT_KEY);
        assertThat(doubtsOfTarget).isEmpty();
    }

    @Example
    void whileANodeIsJoiningTheSourceItsQuorumIsNotEnoughEither() {
        copyAll();
        target.put(KEY, NEW, 0, 1, 2);
        source.put(KEY, NEW, 0, 1);
        source.joining = List.of(FakeRing.address(9));

        assertThat(doubts()).containsExactly(JUST_THAT_KEY);
    }

    @Example
    void whileANodeIsJoiningAQuorumIsNotEnough() {
        copyAll();
        source.put(KEY, NEW, 0, 1, 2);
        target.put(KEY, NEW, 0, 1);
        target.joining = List.of(FakeRing.address(9));

        assertThat(doubts()).containsExactly(JUST_THAT_KEY);
    }

    @Example
    void aRecalledDigestSparesOneScanOfTwo() {
        copyAll();
        source.sampledRows = 2_000;
        source.recalling.add(1);
        doubts();

        assertThat(2 * source.scannedBuckets).isEqualTo(target.scannedBuckets);
    }

    @Example
    void aRowThatTheLoadedReplicaLackedIsFoundThoughItsDigestsAreRecalled() {
        copyAll();
        source.put(KEY, NEW, 1, 2);
        source.sampledRows = 2_000;
        source.recalling.add(source.storage.shardOf(KEY.hash()));
        target.recalling.addAll(List.of(0, 1, 2));

        assertThat(doubts()).containsExactly(JUST_THAT_KEY);
    }

    @Example
    void aFileThatLacksARowIsFoundThoughEveryReplicaRecallsThatItHasIt() {
        target.claim = new FakeRing(3, 8);
        for (Key key : KEYS) {
            source.put(key, OLD, 0, 1, 2);
            target.claim.put(key, OLD, 0, 1, 2);
            target.put(key, OLD, key.equals(KEY) ? new int[0] : new int[] {0, 1, 2});
        }
        source.sampledRows = 2_000;
        target.recalling.addAll(List.of(0, 1, 2));

        assertThat(doubts()).containsExactly(JUST_THAT_KEY);
    }

    @Example
    void oneReplicaProvesNothing() {
        copyAll();
        for (FakeRing ring : List.of(source, target)) {
            ring.down.addAll(List.of(0, 2));
            assertThatThrownBy(this::doubts).isInstanceOf(Unavailable.class).hasMessageContaining("is down");
            ring.down.clear();
        }
    }

    private void copyAll() {
        KEYS.forEach(key -> source.put(key, OLD, 0, 1, 2));
        KEYS.forEach(key -> target.put(key, OLD, 0, 1, 2));
    }

    private List<HashRange> doubts() {
        List<HashRange> doubts = new ArrayList<>();
        doubtsOfTarget.clear();
        for (HashRange rest = HashRange.ALL; !rest.isEmpty(); ) {
            ChunkPlan reach = ChunkPlan.ofComparison(
                    source.ring().locate(source.storage, rest),
                    target.ring().locate(target.storage, rest),
                    rest,
                    1_500L * source.sampledRows);
            Chunk chunk = new DigestComparison(reach).run();
            doubts.addAll(chunk.doubts());
            chunk.lacking().forEach(key -> doubtsOfTarget.add(new HashRange(key.hash(), key.hash() + 1)));
            doubtsOfTarget.addAll(chunk.unproven());
            rest = rest.startingAt(reach.range().to());
        }
        return doubts;
    }
}
