package dev.decant.bulk.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Numbers, strings, arrays of bytes, and lists and records of those, as bytes. The declared type decides, never the bytes. */
final class RpcCodec {
    private record Shape(Constructor<?> constructor, List<Method> fields, Type[] types) {}

    private static final ClassValue<Shape> SHAPES = new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
            List<Method> fields = Arrays.stream(type.getRecordComponents())
                    .filter(RpcCodec::isSent)
                    .map(RecordComponent::getAccessor)
                    .toList();
            try {
                return new Shape(
                        type.getConstructor(
                                fields.stream().map(Method::getReturnType).toArray(Class[]::new)),
                        fields,
                        fields.stream().map(Method::getGenericReturnType).toArray(Type[]::new));
            } catch (NoSuchMethodException e) {
                throw new IllegalArgumentException(type + " must be public", e);
            }
        }
    };

    private RpcCodec() {}

    /** Cassandra has neither groups nor claims, so its nodes' calls have no place for them. */
    private static boolean isSent(RecordComponent field) {
        return !(field.getDeclaringRecord() == Storage.class && field.getName().equals("runs"))
                && !(field.getDeclaringRecord() == Row.class && field.getName().equals("claim"));
    }

    static void write(Object value, ReusableBuffer out) throws ReflectiveOperationException {
        if (value instanceof Long number) {
            out.room(Long.BYTES).putLong(number);
        } else if (value instanceof Integer number) {
            out.room(Integer.BYTES).putInt(number);
        } else if (value instanceof String text) {
            write(text.getBytes(UTF_8), out);
        } else if (value instanceof byte[] bytes) {
            out.room(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
        } else if (value instanceof List<?> list) {
            write(list.size(), out);
            for (Object element : list) {
                write(element, out);
            }
        } else if (value instanceof Record) {
            for (Method field : SHAPES.get(value.getClass()).fields()) {
                write(field.invoke(value), out);
            }
        } else if (value != null && !(value instanceof ReusableBuffer)) {
            throw new IllegalArgumentException("cannot send a " + value.getClass());
        }
    }

    /** Gives null for {@code void} and for a buffer, which travels apart. */
    static @Nullable Object read(Type type, ByteBuffer in) throws ReflectiveOperationException {
        if (type == void.class || type == ReusableBuffer.class) {
            return null;
        } else if (type == long.class || type == Long.class) {
            return in.getLong();
        } else if (type == int.class) {
            return in.getInt();
        } else if (type == String.class || type == byte[].class) {
            byte[] bytes = new byte[in.getInt()];
            in.get(bytes);
            return type == String.class ? new String(bytes, UTF_8) : bytes;
        } else if (type instanceof ParameterizedType list) {
            Type element = list.getActualTypeArguments()[0];
            List<Object> elements = new ArrayList<>();
            for (int left = in.getInt(); left > 0; left--) {
                elements.add(read(element, in));
            }
            return elements;
        }
        Shape shape = SHAPES.get((Class<?>) type);
        return shape.constructor().newInstance(readAll(shape.types(), in));
    }

    static Object[] readAll(Type[] types, ByteBuffer in) throws ReflectiveOperationException {
        Object[] values = new Object[types.length];
        for (int i = 0; i < types.length; i++) {
            values[i] = read(types[i], in);
        }
        return values;
    }
}
