package dev.decant.sim.nodes;

import dev.decant.sim.machine.SeededRandom;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A sorted map that never changes, so that a snapshot or an old copy of a disk costs nothing. It is a treap. */
final class ByteTree {
    static final ByteTree EMPTY = new ByteTree(null);

    private record Node(
            byte[] key,
            byte[] value,
            long weight,
            @Nullable Node left,
            @Nullable Node right) {
        Node over(@Nullable Node newLeft, @Nullable Node newRight) {
            return new Node(key, value, weight, newLeft, newRight);
        }
    }

    private final @Nullable Node root;

    private ByteTree(@Nullable Node root) {
        this.root = root;
    }

    Optional<byte[]> get(byte[] key) {
        Node node = root;
        while (node != null) {
            int order = Arrays.compareUnsigned(key, node.key);
            if (order == 0) {
                return Optional.of(node.value);
            }
            node = order < 0 ? node.left : node.right;
        }
        return Optional.empty();
    }

    ByteTree put(byte[] key, byte[] value) {
        return new ByteTree(
                put(root, new Node(key, value, new SeededRandom(Arrays.hashCode(key)).nextLong(), null, null)));
    }

    private static Node put(@Nullable Node node, Node added) {
        if (node == null) {
            return added;
        }
        int order = Arrays.compareUnsigned(added.key, node.key);
        if (order == 0) {
            return added.over(node.left, node.right);
        }
        if (added.weight > node.weight) {
            return added.over(below(node, added.key), from(node, added.key));
        }
        return order < 0 ? node.over(put(node.left, added), node.right) : node.over(node.left, put(node.right, added));
    }

    ByteTree without(byte[] from, byte[] to) {
        if (Arrays.compareUnsigned(from, to) > 0) {
            throw new IllegalArgumentException("a range that ends before it begins");
        }
        return new ByteTree(join(below(root, from), from(root, to)));
    }

    void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        scan(root, from, to, visitor);
    }

    void scanDown(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        scanDown(below(from(root, from), to), visitor);
    }

    private static boolean scanDown(@Nullable Node node, BiPredicate<byte[], byte[]> visitor) {
        return node == null
                || (scanDown(node.right, visitor)
                        && visitor.test(node.key, node.value)
                        && scanDown(node.left, visitor));
    }

    /** A bound is null once all keys below the node are known to be within it. */
    private static boolean scan(
            @Nullable Node node, byte @Nullable [] from, byte @Nullable [] to, BiPredicate<byte[], byte[]> visitor) {
        if (node == null) {
            return true;
        } else if (from != null && Arrays.compareUnsigned(node.key, from) < 0) {
            return scan(node.right, from, to, visitor);
        } else if (to != null && Arrays.compareUnsigned(node.key, to) >= 0) {
            scan(node.left, from, to, visitor);
            return false;
        }
        return scan(node.left, from, null, visitor)
                && visitor.test(node.key, node.value)
                && scan(node.right, null, to, visitor);
    }

    private static @Nullable Node below(@Nullable Node node, byte[] key) {
        if (node == null) {
            return null;
        }
        return Arrays.compareUnsigned(node.key, key) < 0
                ? node.over(node.left, below(node.right, key))
                : below(node.left, key);
    }

    private static @Nullable Node from(@Nullable Node node, byte[] key) {
        if (node == null) {
            return null;
        }
        return Arrays.compareUnsigned(node.key, key) < 0
                ? from(node.right, key)
                : node.over(from(node.left, key), node.right);
    }

    private static @Nullable Node join(@Nullable Node low, @Nullable Node high) {
        if (low == null || high == null) {
            return low == null ? high : low;
        }
        return low.weight >= high.weight
                ? low.over(low.left, join(low.right, high))
                : high.over(join(low, high.left), high.right);
    }
}
