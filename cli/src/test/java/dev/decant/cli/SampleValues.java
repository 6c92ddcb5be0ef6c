package dev.decant.cli;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A value of any stored type. Each field's value comes from its name, so that two fields that change places show. */
final class SampleValues {
    private static final OrderRank RANK = OrderRank.of(1, 2, "0123456789abcdef01234567");

    /** The plain types, and those that refuse arbitrary fields. */
    private static final Map<Class<?>, Function<String, Object>> GIVEN = Map.ofEntries(
            // An order names a restore only from format level 5 on, and its sample keeps the bytes that earlier
            // releases wrote.
            Map.entry(String.class, name -> name.equals("restore") ? "" : name),
            Map.entry(byte[].class, name -> name.getBytes(StandardCharsets.UTF_8)),
            Map.entry(int.class, SampleValues::numberOf),
            Map.entry(Integer.class, SampleValues::numberOf),
            Map.entry(long.class, name -> (long) numberOf(name)),
            Map.entry(Long.class, name -> (long) numberOf(name)),
            Map.entry(double.class, name -> numberOf(name) / 4.0),
            Map.entry(Double.class, name -> numberOf(name) / 4.0),
            Map.entry(boolean.class, name -> numberOf(name) % 2 == 1),
            Map.entry(OptionalInt.class, name -> OptionalInt.of(numberOf(name))),
            Map.entry(Duration.class, name -> Duration.ofMillis(numberOf(name))),
            Map.entry(Instant.class, name -> Instant.ofEpochSecond(numberOf(name))),
            Map.entry(OrderRank.class, name -> RANK),
            Map.entry(Fact.class, name -> new Fact.Released(RANK)),
            Map.entry(Storage.class, name -> RANK.newStorage(name, 16)),
            Map.entry(HashRange.class, name -> new HashRange(1, 1 + numberOf(name))));

    private SampleValues() {}

    static Object call(Method method, Object target) {
        Type[] types = method.getGenericParameterTypes();
        method.setAccessible(true);
        try {
            return method.invoke(
                    target,
                    IntStream.range(0, types.length)
                            .mapToObj(i -> of(types[i], "arg" + i))
                            .toArray());
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException(method + " refuses its samples", e);
        }
    }

    static Object of(Type type, String name) {
        if (type instanceof WildcardType wildcard) {
            return of(wildcard.getUpperBounds()[0], name);
        }
        if (type instanceof ParameterizedType generic) {
            return holding(generic, name);
        }
        Class<?> plain = (Class<?>) type;
        if (GIVEN.containsKey(plain)) {
            return GIVEN.get(plain).apply(name);
        }
        return plain.isEnum() ? plain.getEnumConstants()[0] : record(plain);
    }

    private static Object holding(ParameterizedType type, String name) {
        Object element = of(type.getActualTypeArguments()[0], name);
        Class<?> kind = (Class<?>) type.getRawType();
        if (kind == Optional.class) {
            return Optional.of(element);
        }
        if (Map.class.isAssignableFrom(kind)) {
            return new TreeMap<>(Map.of(element, of(type.getActualTypeArguments()[1], name)));
        }
        return Set.class.isAssignableFrom(kind) ? new TreeSet<>(Set.of(element)) : List.of(element);
    }

    private static Object record(Class<?> type) {
        if (!type.isRecord()) {
            throw new IllegalArgumentException("add a sample of " + type);
        }
        List<RecordComponent> fields = Arrays.asList(type.getRecordComponents());
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(
                    fields.stream().map(RecordComponent::getType).toArray(Class[]::new));
            constructor.setAccessible(true);
            return constructor.newInstance(fields.stream()
                    .map(field -> of(field.getGenericType(), field.getName()))
                    .toArray());
        } catch (ReflectiveOperationException | IllegalArgumentException e) {
            throw new IllegalArgumentException("add a sample of " + type, e);
        }
    }

    private static int numberOf(String name) {
        return 1 + Math.floorMod(name.hashCode(), 9973);
    }
}
