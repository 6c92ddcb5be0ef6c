package dev.decant.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.decant.cli.file.DocumentSource.Line;
import dev.decant.cli.terminal.Units;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.codec.digest.MurmurHash3;

/** Finds the records whose key an earlier one had. It keeps 64 bits of each key's hash, so millions of keys fit. */
public final class RepeatedKeys {
    private static final int EMPTY = 0;

    private final int mostSlots;
    private long[] slots = new long[1 << 10];
    private int remembered;
    private long distinct;
    private long repeats;
    private String firstRepeat = "";

    /** It takes at most a quarter of the heap, and 1 GiB. */
    public RepeatedKeys() {
        this(Integer.highestOneBit((int) Math.min(1 << 27, Runtime.getRuntime().maxMemory() / 4 / Long.BYTES)));
    }

    RepeatedKeys(int mostSlots) {
        this.mostSlots = mostSlots;
    }

    public void add(Line line) {
        String key = requireNonNull(line.document().key());
        long hash = MurmurHash3.hash128x64(key.getBytes(UTF_8))[0] | Long.MIN_VALUE;
        if (slots[slotOf(hash)] == hash) {
            if (repeats++ == 0) {
                firstRepeat = JsonText.shown(key) + " on line " + line.number();
            }
            return;
        }
        distinct++;
        if (isFull() && slots.length < mostSlots) {
            grow();
        }
        if (!isFull()) {
            slots[slotOf(hash)] = hash;
            remembered++;
        }
    }

    public long distinct() {
        return distinct;
    }

    public long repeats() {
        return repeats;
    }

    /** What the user should know, if anything. */
    public List<String> notes(boolean firstStays) {
        List<String> notes = new ArrayList<>();
        if (repeats > 0) {
            notes.add("%s repeated an earlier key, first %s. %s"
                    .formatted(
                            Units.count(repeats, "record"),
                            firstRepeat,
                            firstStays
                                    ? "Only the first record of a key is stored."
                                    : "The last record of a key replaces the others."));
        }
        if (distinct > remembered) {
            notes.add("Only repeats of the first " + Units.count(remembered, "key") + " were looked for.");
        }
        return notes;
    }

    private boolean isFull() {
        return remembered >= slots.length / 4 * 3;
    }

    private int slotOf(long hash) {
        int slot = (int) hash & (slots.length - 1);
        while (slots[slot] != EMPTY && slots[slot] != hash) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private void grow() {
        long[] earlier = slots;
        slots = new long[2 * earlier.length];
        for (long hash : earlier) {
            if (hash != EMPTY) {
                slots[slotOf(hash)] = hash;
            }
        }
    }
}
