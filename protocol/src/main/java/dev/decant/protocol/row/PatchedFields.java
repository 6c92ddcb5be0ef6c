package dev.decant.protocol.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A row's patched names, in order and as its cell has them. A row can have hundreds of thousands, which as objects would take ten times
 * its bytes. So they are only ever walked through.
 */
public final class PatchedFields extends AbstractMap<String, Amendments.Field> {
    public static final PatchedFields NONE = new Builder().build();

    private final ByteBuffer bytes;

    /** All that is left of the buffer, which is not copied. */
    PatchedFields(ByteBuffer bytes) {
        this.bytes = bytes.slice();
    }

    public static PatchedFields of(Map<String, Amendments.Field> fields) {
        if (fields instanceof PatchedFields same) {
            return same;
        }
        Builder all = new Builder();
        new TreeMap<>(fields).forEach(all::add);
        return all.build();
    }

    /** Those of both, and of one name the later. */
    public PatchedFields merge(PatchedFields other) {
        Builder all = new Builder();
        Iterator<Entry<String, Amendments.Field>> others = other.entrySet().iterator();
        Entry<String, Amendments.Field> next = others.hasNext() ? others.next() : null;
        for (Entry<String, Amendments.Field> own : entrySet()) {
            Amendments.Field kept = own.getValue();
            for (;
                    next != null && next.getKey().compareTo(own.getKey()) <= 0;
                    next = others.hasNext() ? others.next() : null) {
                if (next.getKey().equals(own.getKey())) {
                    kept = kept.orLater(next.getValue());
                } else {
                    all.add(next.getKey(), next.getValue());
                }
            }
            all.add(own.getKey(), kept);
        }
        if (next != null) {
            all.add(next.getKey(), next.getValue());
        }
        others.forEachRemaining(it -> all.add(it.getKey(), it.getValue()));
        return all.build();
    }

    ByteBuffer bytes() {
        return bytes.duplicate();
    }

    @Override
    public Set<Entry<String, Amendments.Field>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public int size() {
                return bytes.getInt(0);
            }

            @Override
            public Iterator<Entry<String, Amendments.Field>> iterator() {
                ByteBuffer in = bytes().position(Integer.BYTES);
                return new Iterator<>() {
                    @Override
                    public boolean hasNext() {
                        return in.hasRemaining();
                    }

                    @Override
                    public Entry<String, Amendments.Field> next() {
                        return Map.entry(
                                new String(Amendments.bytes(in), UTF_8),
                                new Amendments.Field(in.getLong(), in.getInt(), Amendments.bytes(in)));
                    }
                };
            }
        };
    }

    /** Takes the names in their order. */
    public static final class Builder {
        private static final int BYTES_OF_EACH = 3 * Integer.BYTES + Long.BYTES;

        private ByteBuffer out = ByteBuffer.allocate(128).putInt(0);
        private @Nullable String last;

        public Builder add(String name, Amendments.Field field) {
            if (last != null && last.compareTo(name) >= 0) {
                throw new IllegalArgumentException("a cell's names are out of order");
            }
            last = name;
            byte[] text = name.getBytes(UTF_8);
            int needed = BYTES_OF_EACH + text.length + field.value().length;
            if (out.remaining() < needed) {
                out = ByteBuffer.allocate(out.capacity() * 3 / 2 + needed).put(out.flip());
            }
            out.putInt(0, out.getInt(0) + 1)
                    .putInt(text.length)
                    .put(text)
                    .putLong(field.micros())
                    .putInt(field.site());
            out.putInt(field.value().length).put(field.value());
            return this;
        }

        public PatchedFields build() {
            return new PatchedFields(out.duplicate().flip());
        }
    }
}
