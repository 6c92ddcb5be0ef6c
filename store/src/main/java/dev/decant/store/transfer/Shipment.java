package dev.decant.store.transfer;

import dev.decant.protocol.row.KeySpan;
import dev.decant.store.port.FileImages;
import dev.decant.store.port.FileTransport;
import dev.decant.store.port.Image;
import dev.decant.store.replica.Parcel;
import dev.decant.store.replica.RowSum;
import dev.decant.store.transfer.TransferCalls.Label;
import dev.decant.store.transfer.TransferCalls.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The bulk of a piece. A loop that copies megabytes keeps clients waiting. So receivers in the same site fetch its files beside their
 * loops, and all else goes ahead of its load in small parts.
 *
 * @param pages of {@linkplain TransferCalls.Packed packed} rows
 */
record Shipment(List<Parcel> parcels, List<byte[]> pages) {
    /** A shipment as it is sent. */
    record Sent(Manifest manifest, List<byte[]> parts) {}

    static Shipment of(Manifest manifest, List<byte[]> parts, FileTransport files, boolean isReadBack) {
        int next = 0;
        List<Parcel> parcels = new ArrayList<>();
        for (Label label : manifest.parcels()) {
            List<Image> images = new ArrayList<>();
            for (int count : label.parts()) {
                images.add(Image.of(parts.subList(next, next + count)));
                next += count;
            }
            label.tickets()
                    .forEach(it -> images.add(
                            it.bytes() == 0 ? Image.NONE : files.offeredAt(manifest.builder(), it.id(), it.bytes())));
            parcels.add(new Parcel(
                    new KeySpan(label.from(), label.to()), images, label.sum().orElse(RowSum.NONE), isReadBack));
        }
        return new Shipment(parcels, parts.subList(next, parts.size()));
    }

    long bytes() {
        return parcels.stream().mapToLong(Parcel::bytes).sum() + FileImages.bytesOf(pages);
    }

    /** Whether its load can carry it all. */
    boolean isSmall() {
        return parcels.isEmpty() && pages.size() <= 1;
    }

    /** Moves its files into the heap. It blocks. */
    Sent inParts(long id, int partBytes) {
        List<byte[]> parts = new ArrayList<>();
        List<Label> labels = new ArrayList<>();
        try {
            for (Parcel parcel : parcels) {
                List<List<byte[]>> images =
                        parcel.images().stream().map(it -> it.parts(partBytes)).toList();
                images.forEach(parts::addAll);
                labels.add(new Label(
                        parcel.span().from(),
                        parcel.span().to(),
                        images.stream().map(List::size).toList(),
                        List.of(),
                        Optional.of(parcel.sum())));
            }
        } finally {
            parcels.forEach(Parcel::close);
        }
        parts.addAll(pages);
        return new Sent(new Manifest(id, parts.size(), labels, ""), parts);
    }

    /** Leaves its files on the shelf, from which the caller withdraws them. */
    Sent onShelf(long id, Shelf shelf, String address) {
        List<Label> labels = parcels.stream()
                .map(it -> new Label(
                        it.span().from(),
                        it.span().to(),
                        List.of(),
                        it.images().stream().map(shelf::offer).toList(),
                        Optional.of(it.sum())))
                .toList();
        return new Sent(new Manifest(id, pages.size(), labels, address), pages);
    }
}
