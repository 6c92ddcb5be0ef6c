package dev.decant.store.port;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;

/** For a disk whose files have no form of their own: an image just lists the entries, and ends in its checksum. */
record PlainImages(Disk disk) implements FileImages {
    record Listed(@Tag(1) byte[] key, @Tag(2) byte[] value) {}

    record Listing(@Tag(1) List<Listed> entries) {}

    @Override
    public FileImages.Builder builder(boolean cold) {
        List<Listed> entries = new ArrayList<>();
        return new FileImages.Builder() {
            @Override
            public void add(ByteBuffer key, ByteBuffer value) {
                Disk.Entry entry = Disk.Entry.copyOf(key, value);
                entries.add(new Listed(entry.key(), entry.value()));
            }

            @Override
            public Image finish(BiConsumer<ByteBuffer, ByteBuffer> reader) {
                entries.forEach(it -> reader.accept(ByteBuffer.wrap(it.key), ByteBuffer.wrap(it.value)));
                byte[] listing = Tagged.encode(new Listing(entries));
                return Image.of(List.of(
                        listing,
                        ByteBuffer.allocate(Integer.BYTES)
                                .putInt(checksumOf(ByteBuffer.wrap(listing)))
                                .array()));
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public Disk.StagedFile stage(Image image, byte[] from, byte[] to) {
        List<Disk.Entry> entries = entriesOf(image);
        if (entries.stream()
                .anyMatch(it ->
                        Arrays.compareUnsigned(it.key(), from) < 0 || Arrays.compareUnsigned(it.key(), to) >= 0)) {
            throw new Unavailable("a file has other keys than it should");
        }
        return disk.stage(entries);
    }

    private static int checksumOf(ByteBuffer bytes) {
        CRC32C sum = new CRC32C();
        sum.update(bytes);
        return (int) sum.getValue();
    }

    @Override
    public List<Disk.Entry> entriesOf(Image image) {
        ByteBuffer all = ByteBuffer.allocate((int) image.bytes());
        image.read(0, all);
        ByteBuffer listing = all.slice(0, all.capacity() - Integer.BYTES);
        if (checksumOf(listing.duplicate()) != all.getInt(listing.capacity())) {
            throw new Unavailable("a file of a copy is damaged");
        }
        return Tagged.decode(Listing.class, listing).entries.stream()
                .map(it -> new Disk.Entry(it.key, it.value))
                .toList();
    }
}
