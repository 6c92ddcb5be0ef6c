package dev.decant.sim.campaign;

import dev.decant.protocol.Safeguard;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Gives the protocol whole, or without one rule. Production has no switch for that: the simulator loads a second copy
 * of the protocol and of itself, and rewrites {@link Safeguard#holds} in the copy.
 */
public final class SafeguardRemover {
    private static final String SIMULATOR = "dev.decant.sim.Simulation";

    private static final ThreadLocal<String> REMOVED = ThreadLocal.withInitial(() -> "");

    /** One for all rules, since each copy has to be compiled anew. */
    private static final ClassLoader COPY = new Copy();

    private SafeguardRemover() {}

    /** What {@link Safeguard#holds} calls in the copy. */
    public static boolean holds(Enum<?> rule) {
        return !rule.name().equals(REMOVED.get());
    }

    public static List<String> names() {
        return Arrays.stream(Safeguard.values())
                .map(rule -> rule.name().toLowerCase(Locale.ROOT).replace('_', '-'))
                .toList();
    }

    public static Simulator all() {
        return load(SafeguardRemover.class.getClassLoader());
    }

    public static Simulator without(String rule) {
        if (!names().contains(rule)) {
            throw new IllegalArgumentException(
                    "no rule is called " + rule + "; there are " + String.join(", ", names()));
        }
        return new Weakened(
                load(COPY),
                List.of(Safeguard.values()).get(names().indexOf(rule)).name());
    }

    private static Simulator load(ClassLoader loader) {
        try {
            return (Simulator) loader.loadClass(SIMULATOR).getConstructor().newInstance();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot load the simulator", e);
        }
    }

    /** A run stays on its caller's thread. */
    private record Weakened(Simulator copy, String removed) implements Simulator {
        @Override
        public Outcome run(long seed, @Nullable Reader reader) {
            REMOVED.set(removed);
            return copy.run(seed, reader);
        }

        @Override
        public String tell(String story, long seed, @Nullable Reader reader) {
            REMOVED.set(removed);
            return copy.tell(story, seed, reader);
        }

        @Override
        public Simulator widened(Width width) {
            return new Weakened(copy.widened(width), removed);
        }

        @Override
        public List<String> rarePaths() {
            return copy.rarePaths();
        }
    }

    private static final class Copy extends ClassLoader {
        Copy() {
            super(SafeguardRemover.class.getClassLoader());
        }

        @Override
        protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (!name.startsWith("dev.decant.") || name.startsWith(SafeguardRemover.class.getPackageName())) {
                return super.loadClass(name, resolve);
            }
            Class<?> loaded = findLoadedClass(name);
            return loaded != null ? loaded : findClass(name);
        }

        @Override
        protected Class<?> findClass(String name) throws ClassNotFoundException {
            try (InputStream file = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
                if (file == null) {
                    throw new ClassNotFoundException(name);
                }
                byte[] code = name.equals(Safeguard.class.getName()) ? rewrite(file) : file.readAllBytes();
                return defineClass(name, code, 0, code.length);
            } catch (IOException e) {
                throw new ClassNotFoundException(name, e);
            }
        }

        private byte[] rewrite(InputStream file) throws IOException {
            ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
            ClassVisitor withoutHolds = new ClassVisitor(Opcodes.ASM9, writer) {
                @Override
                public @Nullable MethodVisitor visitMethod(
                        int access, String name, String type, String generic, String[] thrown) {
                    return name.equals("holds") ? null : super.visitMethod(access, name, type, generic, thrown);
                }
            };
            new ClassReader(file).accept(withoutHolds, 0);

            MethodVisitor holds = writer.visitMethod(Opcodes.ACC_PUBLIC, "holds", "()Z", null, null);
            holds.visitVarInsn(Opcodes.ALOAD, 0);
            holds.visitMethodInsn(
                    Opcodes.INVOKESTATIC,
                    Type.getInternalName(SafeguardRemover.class),
                    "holds",
                    "(Ljava/lang/Enum;)Z",
                    false);
            holds.visitInsn(Opcodes.IRETURN);
            holds.visitMaxs(0, 0);
            return writer.toByteArray();
        }
    }
}
