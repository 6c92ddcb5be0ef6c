package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.sim.story.Story;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Moves, collections, cancels, rollbacks and expiries follow each other closely, with no fault. {@code -Dchains=N} plays more. */
@Tag("slow")
class ChainsOfMovesTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("chains", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void plainUseKeepsNoFolderAndEndsErased(long seed) {
        assertThat(new Chain(seed).tell()).doesNotContain(Story.BROKEN).contains("seen old-folder-kept\n  no");
    }

    /** A story that is made up as it goes, since only an order that was taken can be steered. */
    static final class Chain {
        private static final int ORDERS = 16;

        private final SplittableRandom random;
        private final Story story;
        private final List<String> moves = new ArrayList<>();
        private String told = "";
        private int keys;

        Chain(long seed) {
            random = new SplittableRandom(seed);
            story = new Story(seed, null);
        }

        String tell() {
            play("deploy east,west" + oneOf("", " log-bytes 1") + oneOf("", " file-bytes 1"));
            play("create hot/1\nawait table");
            for (int i = 0; i < ORDERS; i++) {
                write();
                // The purge of a large table lasts through later moves.
                play("wire * * purge " + (random.nextInt(5) == 0 ? "open" : "refused"));
                order("m" + i);
                for (int pauses = random.nextInt(4); pauses > 0; pauses--) {
                    play("wait " + oneOf("0.02s", "0.1s", "0.3s", "1s", "2s"));
                    write();
                }
            }
            awaitLatest("promoted");
            moves.forEach(it -> play("expire " + it));
            play("wait 3s\nmove hot/1 as last collect 1s\nwait 10s\nunwire");
            play("await last erased\nseen old-folder-kept");
            return told;
        }

        private void order(String name) {
            boolean goesBack = !moves.isEmpty() && random.nextInt(5) < 2;
            if (!moves.isEmpty()) {
                awaitLatest(goesBack ? oneOf("queued", "mirroring", "promoted") : "promoted");
                if (random.nextInt(3) == 0) {
                    play("expire " + recent(2) + anywhere() + "\nwait " + oneOf("0.1s", "1s"));
                }
            }
            String order = goesBack
                    ? "cancel " + recent(3) + " again"
                    : "move %s/%s retain %s%s"
                            .formatted(
                                    oneOf("hot", "cold"),
                                    oneOf("1", "2", "4"),
                                    oneOf("0s", "5s", "1h", "1h"),
                                    oneOf("", "", " collect 1s", " collect 1s", " collect 10s"));
            play(order + " as " + name + anywhere());
            if (told.endsWith("  ok\n")) {
                moves.add(name);
            }
        }

        /** A cancel that races an expiry is superseded by its replacement instead. */
        private void awaitLatest(String step) {
            for (int looks = 0; looks < 100; looks++) {
                play("status " + recent(1));
                if (told.endsWith("  superseded\n")) {
                    return;
                }
                // A collection waits for the purges of all earlier copies.
                if (!step.equals("queued") && told.endsWith("  queued\n")) {
                    play("wait 0.3s\nwire * * purge open");
                    moves.subList(0, moves.size() - 1).forEach(it -> play("expire " + it));
                    break;
                }
                if (step.equals("queued") || !told.endsWith("  created\n")) {
                    break;
                }
                play("wait 0.1s");
            }
            play("await " + recent(1) + " " + step);
        }

        /** Most keys stay deleted, so that their markers grow old. */
        private void write() {
            play("put k%d %d%s &".formatted(keys, keys, anywhere()));
            keys++;
            play("delete k%d%s &".formatted(random.nextInt(Math.max(0, keys - 12), keys), anywhere()));
        }

        private String recent(int among) {
            return moves.get(random.nextInt(Math.max(0, moves.size() - among), moves.size()));
        }

        private String anywhere() {
            return oneOf(" at east-s1", " at west-s1");
        }

        private String oneOf(String... choices) {
            return choices[random.nextInt(choices.length)];
        }

        private void play(String lines) {
            if (!told.contains(Story.BROKEN)) {
                told = story.tell(lines);
            }
        }
    }
}
