package dev.decant.sim.nodes;

import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskBatch;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * What the files of a damaged folder show when they are read one by one.
 *
 * @param readErrors so many scans of its rows fail before the first works
 */
record Wreck(DiskImage shown, boolean hasHoles, boolean mayHideItsEnd, int readErrors) {
    static final Wreck UNREADABLE = new Wreck(DiskImage.EMPTY, true, true, 0);

    /** A deleted entry shows again, also through a hole in a later one. */
    static Wreck of(DiskImage image, DiskImage deleted, BooleanSupplier isHole, int readErrors) {
        DiskBatch intact = new DiskBatch();
        Set<Disk.Column> withHoles = EnumSet.noneOf(Disk.Column.class);
        for (Disk.Column column : Disk.Column.values()) {
            image.scan(column, new byte[0], DiskImage.END, (key, value) -> {
                if (isHole.getAsBoolean()) {
                    withHoles.add(column);
                } else {
                    intact.put(column, key, value);
                }
                return true;
            });
        }
        return new Wreck(
                deleted.after(intact.changes()).over(image.bucket()),
                !withHoles.isEmpty(),
                withHoles.contains(Disk.Column.LOG) && withHoles.contains(Disk.Column.STATE),
                readErrors);
    }
}
