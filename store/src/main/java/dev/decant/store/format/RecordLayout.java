package dev.decant.store.format;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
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

/** The tagged fields of one record class, found once by reflection. */
final class RecordLayout {
    private static final int NUMBER = 0;
    private static final int DELIMITED = 2;
    private static final int MOST_REMEMBERED_BYTES = 256;
    private static final Object[] NO_ARGUMENTS = {};
    private static final ClassValue<RecordLayout> LAYOUTS = new ClassValue<>() {
        @Override
        protected RecordLayout computeValue(Class<?> type) {
            return new RecordLayout(type);
        }
    };

    private record Field(int index, int tag, Method getter, boolean isList, boolean isOptional, ValueCodec codec) {
        long prefix() {
            return ((long) tag << 3) | (codec.isNumber() ? NUMBER : DELIMITED);
        }
    }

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
            boolean isList = component.getType() == List.class;
            boolean isOptional = component.getType() == Optional.class;
            Class<?> element = isList || isOptional
                    ? (Class<?>) ((ParameterizedType) component.getGenericType()).getActualTypeArguments()[0]
                    : component.getType();
            Method getter = component.getAccessor();
            getter.setAccessible(true);
            fields[i] = new Field(i, tag.value(), getter, isList, isOptional, ValueCodec.of(element));
        }
        try {
            constructor = type.getDeclaredConstructor(
                    Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException("every record has a canonical constructor", e);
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
        for (Field field : fields) {
            Object value;
            try {
                value = field.getter.invoke(record, NO_ARGUMENTS);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("cannot read a field of " + name, e);
            }
            if (field.isList) {
                for (Object each : (List<?>) value) {
                    write(out, field, each);
                }
            } else if (field.isOptional) {
                ((Optional<?>) value).ifPresent(it -> write(out, field, it));
            } else if (!value.equals(field.codec.absent())) {
                write(out, field, value);
            }
        }
    }

    private static void write(ByteSink out, Field field, Object value) {
        out.varint(field.prefix());
        if (field.codec.isNumber()) {
            field.codec.write().accept(out, value);
        } else {
            int start = out.begin();
            field.codec.write().accept(out, value);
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
            Field field = find(prefix >>> 3);
            if (field == null || field.prefix() != prefix) {
                skip(in, prefix);
            } else {
                add(values, field, field.codec.read().apply(field.codec.isNumber() ? in : ValueCodec.delimited(in)));
            }
        }
        for (Field field : fields) {
            if (values[field.index] == null) {
                values[field.index] = absent(field);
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

    @SuppressWarnings("unchecked") // Only this method fills a list's slot.
    private static void add(Object[] values, Field field, Object value) {
        if (field.isList) {
            if (values[field.index] == null) {
                values[field.index] = new ArrayList<>();
            }
            ((List<Object>) values[field.index]).add(value);
        } else {
            values[field.index] = field.isOptional ? Optional.of(value) : value;
        }
    }

    private Object absent(Field field) {
        Object absent = field.isList ? List.of() : field.isOptional ? Optional.empty() : field.codec.absent();
        if (absent == null) {
            throw new IllegalArgumentException(name + " lacks its field " + field.getter.getName());
        }
        return absent;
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

    private @Nullable Field find(long tag) {
        for (Field field : fields) {
            if (field.tag == tag) {
                return field;
            }
        }
        return null;
    }
}
