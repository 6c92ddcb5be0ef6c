package dev.decant.sim.nodes;

import dev.decant.store.port.Disk;
import dev.decant.store.port.FileImages;
import dev.decant.store.port.Image;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;

/** A disk's images, whose builders have the {@linkplain FileMishap mishaps} that its drive is given. */
record FaultyImages(FileImages sound, Drive drive) implements FileImages {
    @Override
    public FileImages.Builder builder(boolean cold) {
        FileImages.Builder file = sound.builder(cold);
        return new FileImages.Builder() {
            private int entries;

            @Override
            public void add(ByteBuffer key, ByteBuffer value) {
                // A file must have an entry, so it is the second that suffers.
                if (++entries == 2 && drive.has(FileMishap.ROW_DROPPED)) {
                    return;
                }
                Disk.Entry entry = Disk.Entry.copyOf(key, value);
                if (entries == 2 && drive.has(FileMishap.DOCUMENT_ALTERED)) {
                    entry.value()[entry.value().length - 1] ^= 1;
                }
                if (entries == 2 && drive.has(FileMishap.KEY_ALTERED)) {
                    entry.key()[entry.key().length - 1] ^= 1;
                }
                file.add(ByteBuffer.wrap(entry.key()), ByteBuffer.wrap(entry.value()));
            }

            @Override
            public Image finish(BiConsumer<ByteBuffer, ByteBuffer> reader) {
                return drive.has(FileMishap.FILE_LOST) ? Image.NONE : file.finish(reader);
            }

            @Override
            public void close() {
                file.close();
            }
        };
    }

    @Override
    public Disk.StagedFile stage(Image image, byte[] from, byte[] to) {
        if (drive.has(FileMishap.BIT_FLIPPED)) {
            byte[] bytes = image.parts((int) image.bytes()).get(0);
            bytes[drive.backend.random().nextInt(bytes.length)] ^= 4;
            return sound.stage(Image.of(List.of(bytes)), from, to);
        }
        return sound.stage(image, from, to);
    }

    @Override
    public List<Disk.Entry> entriesOf(Image image) {
        return sound.entriesOf(image);
    }
}
