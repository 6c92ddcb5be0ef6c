package dev.decant.protocol.rounds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.Amendments.Deadline;
import dev.decant.protocol.row.Eras;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ErasTest {
    private static final Key KEY = Key.of("k");
    private static final int SITES = 3;
    private static final Deadline DEADLINE = new Deadline(1, 500);
    private static final Row FIRST = Row.document(KEY, new Version(5, -3), bytes("{\"a\":0}"));

    @Property(seed = "4500", tries = 3000)
    void whatFollowsALossOutranksEveryWriteOfThatSiteWhichItHasNotSeen(@ForAll Random random) {
        int site = random.nextInt(SITES);
        Row base = FIRST;
        for (int i = random.nextInt(4); i > 0; i--) {
            base = after(base, anyChange(random), random.nextInt(SITES), 0, random);
        }
        Row hidden = base;
        for (int i = 1 + random.nextInt(3); i > 0; i--) {
            hidden = after(hidden, anyWrite(random), site, 0, random);
        }
        Row rival = after(base, base.isDeletion() ? put(random) : anyChange(random), site, 7, random);

        if (!rival.equals(base)) {
            assertThat(rival.merge(hidden)).isSameAs(rival);
            assertThat(hidden.merge(rival)).isEqualTo(rival);
        }
    }

    /** Each site builds on all that it has done before, and on some of what the others have done. So no row is void. */
    @Property(seed = "4501", tries = 3000)
    void aLossChangesNoMergeOfRowsThatNoneHasHidden(@ForAll Random random) {
        List<Row> with = new ArrayList<>(Collections.nCopies(SITES, FIRST));
        List<Row> without = new ArrayList<>(with);
        long[] lost = new long[SITES];
        for (int i = 0; i < 16; i++) {
            int site = random.nextInt(SITES);
            int heard = random.nextInt(with.size());
            lost[site] += random.nextInt(3) / 2;
            Change change = anyChange(random);
            long seed = random.nextLong();
            with.add(with.get(site));
            without.add(without.get(site));
            with.set(site, after(with.get(site).merge(with.get(heard)), change, site, lost[site], new Random(seed)));
            without.set(site, after(without.get(site).merge(without.get(heard)), change, site, 0, new Random(seed)));
        }
        for (int i = 0; i < 32; i++) {
            int one = random.nextInt(with.size());
            int other = random.nextInt(with.size());
            Row merged = with.get(one).merge(with.get(other));
            Row expected = without.get(one).merge(without.get(other));

            assertThat(merged.shownVersion()).isEqualTo(expected.shownVersion());
            assertThat(merged.text()).isEqualTo(expected.text());
            assertThat(merged.deadline()).isEqualTo(expected.deadline());
        }
    }

    /** The rows are of any past, so many are void. Only the order in which those meet may matter. */
    @Property(seed = "4502", tries = 3000)
    void replicasThatPassOnEachChangeEndAlike(@ForAll Random random) {
        List<Row> rows = new ArrayList<>(List.of(FIRST));
        for (int i = 0; i < 8; i++) {
            Row before = rows.get(random.nextInt(rows.size())).merge(rows.get(random.nextInt(rows.size())));
            rows.add(after(before, anyChange(random), random.nextInt(SITES), random.nextInt(3), random));
        }
        for (Row one : rows) {
            for (Row other : rows) {
                Row merged = one.merge(other);
                assertThat(merged).isEqualTo(other.merge(one));
                assertThat(merged.covers(one) && merged.covers(other)).isTrue();
            }
        }
        for (int pass = 0; pass < 3; pass++) {
            for (int i = 0; i < rows.size(); i++) {
                rows.set(i, rows.stream().reduce(rows.get(i), Row::merge));
            }
        }
        assertThat(rows).containsOnly(rows.get(0));
    }

    @Test
    void whatAnotherSiteHasPatchedOntoAVoidPutStays() {
        Random random = new Random(1);
        Row hidden = after(FIRST, put(random), 0, 0, random);
        Row onHidden = after(hidden, patch("{\"west\":1}"), 1, 0, random);
        Row rival = after(FIRST, patch("{\"east\":1}"), 0, 7, random);

        assertThat(new String(rival.merge(onHidden).text(), UTF_8)).isEqualTo("{\"a\":0,\"east\":1,\"west\":1}");
    }

    @Test
    void aRowFromAClusterWithLaterEpochsBeginsALaterEraAllTheSame() {
        Random random = new Random(1);
        Row restored = after(FIRST, patch("{\"b\":1}"), 0, 900, random);
        Row hidden = after(restored, put(random), 0, 0, random);
        Row rival = after(restored, patch("{\"b\":2}"), 0, 7, random);

        assertThat(hidden.merge(rival)).isEqualTo(rival);
    }

    @Test
    void erasNeverFallHoweverManyARowHasHad() {
        Eras eras = Eras.NONE;
        for (int i = 1; i < 200_000; i++) {
            Eras next = eras.after(0, Eras.nameOf(0, i));
            assertThat(next.bySite().get(0))
                    .isGreaterThanOrEqualTo(eras.bySite().getOrDefault(0, 0L));
            eras = next;
        }
    }

    @Test
    void anEraKeepsItsBytesAndASiteWithoutALossAddsNone() {
        Row plain = after(FIRST, patch("{\"b\":1}"), 2, 0, new Random(1));
        Row marked = after(FIRST, patch("{\"b\":1}"), 2, 7, new Random(1));

        assertThat(plain.eras()).isEqualTo(Eras.NONE);
        assertThat(marked.cell()).hasSize(plain.cell().length + 12);
        assertThat(HexFormat.of().formatHex(marked.cell())).contains("80000002" + "0000400070000000");
        assertThat(marked.shownVersion()).isEqualTo(plain.shownVersion());
    }

    /** The clock shows anything. */
    private static Row after(Row row, Change change, int site, long lostEpoch, Random random) {
        Change.Moment now = new Change.Moment(
                random.nextInt(2) * random.nextLong(1L << 50),
                0,
                0,
                site,
                random,
                turn -> turn,
                0,
                eras -> eras.after(site, Eras.nameOf(lostEpoch, 0)));
        return change.applyTo(KEY, Optional.of(row), now.withNewTag()).row().orElseThrow();
    }

    private static Change anyChange(Random random) {
        return random.nextInt(5) == 0 ? Change.expiry(DEADLINE) : anyWrite(random);
    }

    private static Change anyWrite(Random random) {
        return switch (random.nextInt(5)) {
            case 0 -> put(random);
            case 1 -> new Change(Change.Kind.DELETE, Condition.PRESENT, new byte[0], Deadline.NONE);
            default -> patch("{\"%c\":%d}".formatted('a' + random.nextInt(3), random.nextInt()));
        };
    }

    private static Change put(Random random) {
        return new Change(
                Change.Kind.PUT,
                Condition.ALWAYS,
                bytes("{\"b\":" + random.nextInt() + "}"),
                random.nextBoolean() ? DEADLINE : Deadline.NONE);
    }

    private static Change patch(String text) {
        return new Change(Change.Kind.PATCH, Condition.ALWAYS, bytes(text), Deadline.NONE);
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
