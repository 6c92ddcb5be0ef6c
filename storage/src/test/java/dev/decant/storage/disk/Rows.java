package dev.decant.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.store.port.Disk;
import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.DiskSnapshot;
import dev.decant.store.port.FileImages;
import dev.decant.store.port.Image;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Rows as text, for tests. */
final class Rows {
    static final byte[] FIRST = {};
    static final byte[] LAST = {(byte) 0xff};

    private Rows() {}

    static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    static String text(byte[] bytes) {
        return new String(bytes, UTF_8);
    }

    static DiskBatch put(String key, String value) {
        return new DiskBatch().put(Column.ROWS, bytes(key), bytes(value));
    }

    static DiskBatch putAll(List<Disk.Entry> entries) {
        DiskBatch batch = new DiskBatch();
        entries.forEach(it -> batch.put(Column.ROWS, it.key(), it.value()));
        return batch;
    }

    /** Of 1,000 bytes each, which compress to about half. */
    static List<Disk.Entry> entries(String prefix, int count) {
        Random random = new Random(prefix.hashCode());
        return IntStream.range(0, count)
                .mapToObj(i -> {
                    byte[] noise = new byte[250];
                    random.nextBytes(noise);
                    return new Disk.Entry(
                            bytes(prefix + String.valueOf(1_000_000 + i).substring(1)),
                            bytes(HexFormat.of().formatHex(noise).repeat(2)));
                })
                .toList();
    }

    static Map<String, String> of(List<Disk.Entry> entries) {
        Map<String, String> rows = new TreeMap<>();
        entries.forEach(it -> rows.put(text(it.key()), text(it.value())));
        return rows;
    }

    static Map<String, String> in(Disk disk) {
        try (DiskSnapshot snapshot = disk.snapshot()) {
            return in(snapshot);
        }
    }

    static Map<String, String> in(DiskSnapshot snapshot) {
        List<Disk.Entry> entries = new ArrayList<>();
        snapshot.scan(Column.ROWS, FIRST, LAST, (key, value) -> entries.add(new Disk.Entry(key, value)));
        return of(entries);
    }

    static List<byte[]> image(Disk disk, List<Disk.Entry> entries, int partBytes) {
        try (FileImages.Builder file = disk.images().builder(true)) {
            entries.forEach(it -> file.add(ByteBuffer.wrap(it.key()), ByteBuffer.wrap(it.value())));
            try (Image image = file.finish()) {
                return image.parts(partBytes);
            }
        }
    }
}
