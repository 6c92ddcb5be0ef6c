package dev.decant.store.transfer;

import dev.decant.protocol.row.KeySpan;
import dev.decant.store.replica.Parcel;
import dev.decant.store.transfer.TransferCalls.Label;
import dev.decant.store.transfer.TransferCalls.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The bulk of a piece. It goes ahead of its load in small parts, since a loop that copies megabytes keeps clients waiting.
 *
 * @param pages of {@linkplain TransferCalls.Packed packed} rows
 */
record Shipment(List<Parcel> parcels, List<byte[]> pages) {
    static Shipment of(Manifest manifest, List<byte[]> parts) {
        int next = 0;
        List<Parcel> parcels = new ArrayList<>();
        for (Label label : manifest.parcels()) {
            List<List<byte[]>> images = new ArrayList<>();
            for (int count : label.parts()) {
                images.add(parts.subList(next, next + count));
                next += count;
            }
            parcels.add(new Parcel(new KeySpan(label.from(), label.to()), images));
        }
        return new Shipment(parcels, parts.subList(next, parts.size()));
    }

    List<byte[]> parts() {
        return Stream.concat(
                        parcels.stream().flatMap(it -> it.images().stream()).flatMap(List::stream), pages.stream())
                .toList();
    }

    Manifest manifest(long id) {
        return new Manifest(
                id,
                parts().size(),
                parcels.stream()
                        .map(it -> new Label(
                                it.span().from(),
                                it.span().to(),
                                it.images().stream().map(List::size).toList()))
                        .toList());
    }
}
