package dev.decant.node.integrity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.node.integrity.CommitLogCheck.Verdict;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** That Cassandra writes this format is shown by every node that returns intact from {@code kill -9}. */
class CommitLogCheckTest {
    private static final int HEADER = 20;
    static final int SECTION = 8 + 2 * (12 + 10);
    static final int END = HEADER + 3 * SECTION;

    @TempDir
    private Path folder;

    @Test
    void aSegmentIsWholeWithEntriesThatWereNotYetSyncedAndBeforeItHasAny() throws IOException {
        byte[] log = segment();
        Arrays.fill(log, END + 8, END + 30, (byte) 7);
        assertThat(verdict(log)).isEqualTo(Verdict.WHOLE);
        assertThat(verdict(new byte[100])).isEqualTo(Verdict.WHOLE);
        assertThat(verdict(new byte[0])).isEqualTo(Verdict.WHOLE);
    }

    @Test
    void anyChangeOfOneByteIsFoundAndOnlyTheLastSectionCanBeMerelyTorn() throws IOException {
        for (int at = 0; at < END; at++) {
            for (int value : new int[] {0, 1, 22, 0x80, 0xff}) {
                byte[] log = segment();
                if (log[at] != (byte) value) {
                    log[at] = (byte) value;
                    assertThat(verdict(log))
                            .as("%d at %d", value, at)
                            .isEqualTo(at < END - SECTION ? Verdict.DAMAGED : Verdict.TORN);
                }
            }
        }
    }

    @Test
    void aMarkerOfZerosInTheMiddleIsNotTheEnd() throws IOException {
        byte[] log = segment();
        Arrays.fill(log, HEADER + SECTION, HEADER + SECTION + 8, (byte) 0);
        assertThat(verdict(log)).isEqualTo(Verdict.DAMAGED);
    }

    @Test
    void aSegmentThatEndsBeforeWhatWasSyncedIsTorn() throws IOException {
        new CommitLogProgress(folder).note(5, END);
        assertThat(verdict(segment())).isEqualTo(Verdict.WHOLE);
        for (int kept = 0; kept < END; kept++) {
            byte[] cut = Arrays.copyOf(segment(), kept);
            assertThat(verdict(cut)).as("cut at %d", kept).isEqualTo(Verdict.TORN);
            assertThat(verdict(Arrays.copyOf(cut, END + 100)))
                    .as("zeroed from %d", kept)
                    .isEqualTo(Verdict.TORN);
        }
    }

    @Test
    void aSegmentReachesToTheEndOfItsLastWholeSection() throws IOException {
        Path file = Files.write(folder.resolve("CommitLog-8-5.log"), segment());
        assertThat(CommitLogCheck.endsBefore(file, new CommitLogReach(5, END))).isFalse();
        Files.write(file, Arrays.copyOf(segment(), END - 1));
        assertThat(CommitLogCheck.endsBefore(file, new CommitLogReach(5, END))).isTrue();
        assertThat(CommitLogCheck.endsBefore(file, new CommitLogReach(5, END - SECTION)))
                .isFalse();
    }

    /** The sectors of a write reach the disk in any order. Here they have eight bytes, and cut the marker in two. */
    @Test
    void whicheverSectorsOfTheLastSyncAreLostTheSegmentIsNotDamaged() throws IOException {
        int start = END - SECTION;
        new CommitLogProgress(folder).note(5, start);
        for (int lost = 0; lost < 1 << (SECTION / 8 + 1); lost++) {
            byte[] log = segment();
            for (int at = 0; at < SECTION; at++) {
                log[start + at] = ((lost >> ((at + 4) / 8)) & 1) == 0 ? log[start + at] : 0;
            }
            assertThat(verdict(log))
                    .as("without %s", Integer.toBinaryString(lost))
                    .isNotEqualTo(Verdict.DAMAGED);
        }
    }

    private Verdict verdict(byte[] log) throws IOException {
        Path segment = Files.write(folder.resolve("CommitLog-8-5.log"), log);
        return CommitLogCheck.of(segment, new CommitLogProgress(folder)::syncedBytes);
    }

    /** Three sections of two entries. */
    static byte[] segment() {
        ByteBuffer log = ByteBuffer.allocate(END + 100);
        log.put(HexFormat.of().parseHex("00000008" + "0000000000000005" + "0002" + "7b7d"));
        log.putInt(crc("00000008" + "00000005" + "00000000" + "00000002" + "7b7d"));
        String body = "0102030405060708090a";
        while (log.position() < END) {
            int marker = log.position();
            log.putInt(marker + SECTION).putInt(crc("00000005" + "00000000" + "%08x".formatted(marker)));
            for (int entry = 0; entry < 2; entry++) {
                log.putInt(10).putInt(crc("0000000a"));
                log.put(HexFormat.of().parseHex(body)).putInt(crc("0000000a" + body));
            }
        }
        return log.array();
    }

    private static int crc(String hex) {
        return ComponentChecksums.crc(ByteBuffer.wrap(HexFormat.of().parseHex(hex)));
    }
}
