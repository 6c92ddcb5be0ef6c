package dev.decant.store.format;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tagged fields of one record class, found once by reflection. It reads them as fields, and not through their accessors: the JVM
 * would generate and compile a class for each accessor, and box each number. So a record must not override an accessor. Journal 4262.
 */
final class RecordLayout {
    private static final int NUMBER = 0;
    private static final int DELIMITED = 2;
    private static final int FEW = 4;
    private static final int MOST_REMEMBERED_BYTES = 256;
    private static final ClassValue<RecordLayout> LAYOUTS = new ClassValue<>() {
        @Override
        protected RecordLayout computeValue(Class<?> type) {
            return new RecordLayout(type);
        }
    };

    private enum Shape {
        LONG,
        INT,
        BOOLEAN,
        OBJECT,
        OPTIONAL,
        LIST;

        static Shape of(Class<?> type) {
            if (type.isPrimitive()) {
                return type == long.class ? LONG : type == int.class ? INT : BOOLEAN;
            }
            return type == List.class ? LIST : type == Optional.class ? OPTIONAL : OBJECT;
        }
    }

    /** @param absent what it reads as if it is left out. Null if it must be there */
    private record Field(
            int index,
            long prefix,
            java.lang.reflect.Field slot,
            Shape shape,
            ValueCodec codec,
            @Nullable Object absent) {}

    private final String name;
    private final Constructor<?> constructor;
    private final Field[] fields;
    private final @Nullable Spellings spellings;

    static RecordLayout of(Class<?> type) {
        return LAYOUTS.get(type);
    }

    private RecordLayout(Class<?> type) {
        name = type.getSimpleName();
        spellings = type.isAnnotationPresent(Recurring.class) ? new Spellings() : null;
        RecordComponent[] components = type.getRecordComponents();
        fields = new Field[components.length];
        Set<Integer> tags = new HashSet<>();
        for (int i = 0; i < components.length; i++) {
            RecordComponent component = components[i];
            Tag tag = component.getAnnotation(Tag.class);
            if (tag == null || tag.value() < 1 || !tags.add(tag.value())) {
                throw new IllegalStateException(name + "." + component.getName() + " needs a @Tag of its own");
            }
            fields[i] = fieldOf(component, i, tag.value());
        }
        try {
            constructor = type.getDeclaredConstructor(
                    Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException("every record has a canonical constructor", e);
        }
    }

    private static Field fieldOf(RecordComponent component, int index, int tag) {
        Shape shape = Shape.of(component.getType());
        ValueCodec codec = new ValueCodec(
                shape == Shape.LIST || shape == Shape.OPTIONAL
                        ? (Class<?>) ((ParameterizedType) component.getGenericType()).getActualTypeArguments()[0]
                        : component.getType());
        try {
            java.lang.reflect.Field slot = component.getDeclaringRecord().getDeclaredField(component.getName());
            slot.setAccessible(true);
            return new Field(
                    index,
                    ((long) tag << 3) | (codec.isNumber() ? NUMBER : DELIMITED),
                    slot,
                    shape,
                    codec,
                    shape == Shape.LIST ? List.of() : shape == Shape.OPTIONAL ? Optional.empty() : codec.absent());
        } catch (NoSuchFieldException e) {
            throw new IllegalStateException("every component of a record has a field", e);
        }
    }

    void write(ByteSink out, Object record) {
        if (spellings == null) {
            writeFields(out, record);
        } else {
            out.raw(spellings.bytesOf(record, this::spell));
        }
    }

    private byte[] spell(Object record) {
        return ByteSink.gather(out -> writeFields(out, record));
    }

    private void writeFields(ByteSink out, Object record) {
        try {
            for (Field field : fields) {
                switch (field.shape) {
                    case LONG -> writeUnlessZero(out, field, field.slot.getLong(record));
                    case INT -> writeUnlessZero(out, field, field.slot.getInt(record));
                    case BOOLEAN -> writeUnlessZero(out, field, field.slot.getBoolean(record) ? 1 : 0);
                    case OBJECT, OPTIONAL, LIST -> writeUnlessAbsent(out, field, field.slot.get(record));
                }
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("cannot read a field of " + name, e);
        }
    }

    private static void writeUnlessZero(ByteSink out, Field field, long number) {
        if (number != 0) {
            out.varint(field.prefix);
            out.varint(number);
        }
    }

    @SuppressWarnings("ReferenceEquality") // a shortcut for the empty list, and for other values that are left out
    private static void writeUnlessAbsent(ByteSink out, Field field, Object value) {
        if (value == field.absent && value != null) {
            return;
        }
        if (field.shape == Shape.LIST) {
            for (Object each : (List<?>) value) {
                write(out, field, each);
            }
        } else if (field.shape == Shape.OPTIONAL) {
            Object present = ((Optional<?>) value).orElse(null);
            if (present != null) {
                write(out, field, present);
            }
        } else if (field.absent == null || !value.equals(field.absent)) {
            write(out, field, value);
        }
    }

    private static void write(ByteSink out, Field field, Object value) {
        out.varint(field.prefix);
        if (field.codec.isNumber()) {
            field.codec.write(out, value);
        } else {
            int start = out.begin();
            field.codec.write(out, value);
            out.end(start);
        }
    }

    Object read(ByteBuffer in) {
        return spellings == null || in.remaining() > MOST_REMEMBERED_BYTES
                ? readFields(in)
                : spellings.recordOf(in, this::readFields);
    }

    private Object readFields(ByteBuffer in) {
        Object[] values = new Object[fields.length];
        while (in.hasRemaining()) {
            long prefix = ValueCodec.varint(in);
            Field field = find(prefix);
            if (field == null) {
                skip(in, prefix);
            } else {
                add(values, field, readValue(in, field));
            }
        }
        for (Field field : fields) {
            if (values[field.index] == null) {
                if (field.absent == null) {
                    throw new IllegalArgumentException(name + " lacks its field " + field.slot.getName());
                }
                values[field.index] = field.absent;
            }
        }
        try {
            return constructor.newInstance(values);
        } catch (InvocationTargetException e) {
            throw new IllegalArgumentException("not a valid " + name + ": " + e.getCause(), e);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot make a " + name, e);
        }
    }

    /** A value that has a length is read in place, as if the buffer ended with it. */
    private static Object readValue(ByteBuffer in, Field field) {
        if (field.shape == Shape.LONG) {
            return ValueCodec.varint(in);
        }
        if (field.codec.isNumber()) {
            return field.codec.read(in);
        }
        int limit = in.limit();
        int length = ValueCodec.length(in);
        int end = in.position() + length;
        Object value = field.codec.read(in.limit(end));
        in.limit(limit).position(end);
        return value;
    }

    @SuppressWarnings("unchecked") // Only this method fills a list's slot.
    private static void add(Object[] values, Field field, Object value) {
        if (field.shape == Shape.LIST) {
            if (values[field.index] == null) {
                values[field.index] = new ArrayList<>(FEW);
            }
            ((List<Object>) values[field.index]).add(value);
        } else {
            values[field.index] = field.shape == Shape.OPTIONAL ? Optional.of(value) : value;
        }
    }

    private void skip(ByteBuffer in, long prefix) {
        boolean isHint = prefix >>> 3 >= Tag.FIRST_HINT;
        if (isHint && (prefix & 7) == NUMBER) {
            ValueCodec.varint(in);
        } else if (isHint && (prefix & 7) == DELIMITED) {
            ValueCodec.delimited(in);
        } else {
            throw new IllegalArgumentException(
                    name + " has a field " + (prefix >>> 3) + " that this release does not know");
        }
    }

    private @Nullable Field find(long prefix) {
        for (Field field : fields) {
            if (field.prefix == prefix) {
                return field;
            }
        }
        return null;
    }
}
