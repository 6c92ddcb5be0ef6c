package dev.decant.sim;

import dev.decant.store.format.LogVector;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Counts what one simulated process has in its collections, by the field that holds them. The simulator's own objects are left out. */
final class HeapCensus {
    private record Found(Object object, String field) {}

    private final Map<String, Long> elements = new TreeMap<>();
    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Deque<Found> rest = new ArrayDeque<>();
    private long logsInVectors;
    private long logsInLineages;

    HeapCensus(Collection<?> roots) {
        roots.forEach(it -> add(it, "root"));
        while (!rest.isEmpty()) {
            look(rest.remove());
        }
    }

    Map<String, Long> elementsByField() {
        return elements;
    }

    long elements() {
        return elements.values().stream().mapToLong(it -> it).sum();
    }

    long logsInVectors() {
        return logsInVectors;
    }

    long logsInLineages() {
        return logsInLineages;
    }

    private void add(Object object, String field) {
        if (object != null && seen.add(object)) {
            rest.add(new Found(object, field));
        }
    }

    private void look(Found found) {
        Object object = found.object;
        if (object instanceof LogVector vector) {
            logsInVectors += vector.size();
            logsInLineages += found.field.equals("Part.vector") ? vector.size() : 0;
        } else if (object instanceof Map<?, ?> map) {
            elements.merge(found.field, (long) map.size(), Long::sum);
            map.forEach((key, value) -> {
                add(key, found.field);
                add(value, found.field);
            });
        } else if (object instanceof Collection<?> all) {
            elements.merge(found.field, (long) all.size(), Long::sum);
            all.forEach(it -> add(it, found.field));
        } else if (object instanceof Object[] all) {
            Arrays.stream(all).forEach(it -> add(it, found.field));
        } else if (object instanceof Optional<?> some) {
            add(some.orElse(null), found.field);
        } else if (object instanceof CompletableFuture<?> future) {
            add(future.isCompletedExceptionally() ? null : future.getNow(null), found.field);
        } else {
            for (Class<?> type = object.getClass(); isProduct(type); type = type.getSuperclass()) {
                addFields(object, type);
            }
        }
    }

    private static boolean isProduct(Class<?> type) {
        return type.getName().startsWith("dev.decant.") && !type.getName().startsWith("dev.decant.sim.");
    }

    private void addFields(Object object, Class<?> type) {
        for (Field field : type.getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
                field.setAccessible(true);
                try {
                    add(
                            field.get(object),
                            type.getSimpleName().replaceAll("\\$\\$Lambda.*", "") + "." + field.getName());
                } catch (IllegalAccessException e) {
                    throw new AssertionError(e);
                }
            }
        }
    }
}
