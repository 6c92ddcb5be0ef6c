package dev.decant.cli;

import static com.tngtech.archunit.core.importer.ImportOption.Predefined.DO_NOT_INCLUDE_TESTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import dev.decant.protocol.support.Async;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Error Prone finds dropped futures too, but cannot tell ours from Netty's, and so checks only the modules without those. */
class DroppedFuturesTest {
    @Test
    void everyChainEndsWhereItsFailureIsHeard() throws IOException {
        List<JavaClass> classes = List.copyOf(
                new ClassFileImporter().withImportOption(DO_NOT_INCLUDE_TESTS).importPackages("dev.decant"));

        assertThat(dropsIn(classes))
                .as("end these in Async.detach or Async.whenEnded")
                .isEmpty();
    }

    @Test
    void statementsLambdasAndMethodReferencesAreAllFound() throws IOException {
        assertThat(dropsIn(List.of(new ClassFileImporter().importClass(Careless.class))))
                .hasSize(3);
    }

    static final class Careless {
        void drop(List<CompletableFuture<Void>> all) {
            Async.ended(all.get(0));
            all.forEach(it -> it.thenRun(all::clear));
            all.forEach(Async::ended);
            Async.detach(all.get(0));
            all.remove(0);
        }
    }

    private static List<String> dropsIn(List<JavaClass> classes) throws IOException {
        List<String> drops = new ArrayList<>();
        for (JavaClass type : classes) {
            ClassVisitor methods = new ClassVisitor(Opcodes.ASM9) {
                @Override
                public MethodVisitor visitMethod(
                        int access, String name, String descriptor, String signature, String[] thrown) {
                    return new DropFinder(type.getName(), drops);
                }
            };
            try (InputStream bytes =
                    type.getSource().orElseThrow().getUri().toURL().openStream()) {
                new ClassReader(bytes).accept(methods, 0);
            }
        }
        return drops;
    }

    private static boolean givesFuture(String descriptor) {
        Type result = Type.getReturnType(descriptor);
        return result.equals(Type.getType(CompletableFuture.class))
                || result.equals(Type.getType(CompletionStage.class));
    }

    private static final class DropFinder extends MethodVisitor {
        private final String type;
        private final List<String> drops;
        private boolean isFutureOnTop;
        private int line;

        DropFinder(String type, List<String> drops) {
            super(Opcodes.ASM9);
            this.type = type;
            this.drops = drops;
        }

        @Override
        public void visitLineNumber(int number, Label start) {
            line = number;
        }

        @Override
        public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
            isFutureOnTop = givesFuture(descriptor);
        }

        @Override
        public void visitInsn(int opcode) {
            if (opcode == Opcodes.POP && isFutureOnTop) {
                drops.add(type + ":" + line);
            }
            isFutureOnTop = false;
        }

        @Override
        public void visitInvokeDynamicInsn(String name, String descriptor, Handle factory, Object... arguments) {
            if (arguments.length > 1
                    && arguments[0] instanceof Type wanted
                    && arguments[1] instanceof Handle method
                    && wanted.getReturnType().equals(Type.VOID_TYPE)
                    && givesFuture(method.getDesc())) {
                drops.add(type + ":" + line);
            }
        }
    }
}
