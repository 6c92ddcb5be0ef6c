package dev.decant.cli;

import static com.tngtech.archunit.core.importer.ImportOption.Predefined.DO_NOT_INCLUDE_TESTS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.support.RecordCodec;
import dev.decant.server.json.Json;
import dev.decant.store.call.Call;
import dev.decant.store.format.Tag;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Holds what Decant stores and sends against {@code formats.txt}. It finds the formats by itself: each {@link Coded}
 * enum, each method that begins a {@link RecordCodec} record, which it calls with {@link SampleValues},  and the
 * store's tagged records and calls.
 */
class FormatsTest {
    private static final Path GOLDEN = Path.of("src/test/resources/formats.txt");
    private static final JavaClasses DECANT =
            new ClassFileImporter().withImportOption(DO_NOT_INCLUDE_TESTS).importPackages("dev.decant");

    @Test
    void nothingStoredOrSentChangesUnnoticed() throws IOException {
        List<String> formats = Stream.of(codes(), records(), taggedRecords(), storeCalls())
                .flatMap(Stream::sorted)
                .toList();
        // Spares editing the list by hand. Off, since it would accept any change. Turn it on after changing a format on
        // purpose. Not measured; journal 0260.
        if (Boolean.getBoolean("formats.update")) {
            Files.write(GOLDEN, formats);
        }

        assertThat(formats)
                .as(
                        "a released format may change only with its version (protocol/FORMATS.md); then run with -Dformats.update")
                .containsExactlyInAnyOrderElementsOf(Files.readAllLines(GOLDEN));
    }

    /** A hint is added to a record that has been released. Of any other type it would be required, and no earlier record could be read. */
    @Test
    void everyHintMayBeAbsent() {
        List<Class<?>> withADefault = List.of(Optional.class, List.class, String.class);
        assertThat(DECANT.stream()
                        .filter(JavaClass::isRecord)
                        .flatMap(type -> Arrays.stream(type.reflect().getRecordComponents()))
                        .filter(it -> it.isAnnotationPresent(Tag.class)
                                && it.getAnnotation(Tag.class).value() >= Tag.FIRST_HINT))
                .isNotEmpty()
                .allMatch(it -> it.getType().isPrimitive() || withADefault.contains(it.getType()));
    }

    @Test
    void noTwoConstantsShareACode() {
        codedEnums()
                .forEach(type -> assertThat(type.getEnumConstants())
                        .extracting(constant -> ((Coded) constant).code())
                        .doesNotHaveDuplicates());
    }

    /** By the sources, since every switch on an enum compiles to that call. */
    @Test
    void onlyTheSimulatorGoesByAConstantsPosition() throws IOException {
        try (Stream<Path> sources = Files.find(
                Path.of(".."), 16, (path, is) -> path.toString().matches("\\.\\./(?!sim/)\\w+/src/main/.*\\.java"))) {
            assertThat(sources.toList())
                    .isNotEmpty()
                    .allSatisfy(source ->
                            assertThat(Files.readAllLines(source)).noneMatch(line -> line.contains("ordinal()")));
        }
    }

    private static Stream<Class<?>> codedEnums() {
        return DECANT.stream()
                .filter(type -> type.isEnum() && type.isAssignableTo(Coded.class))
                .map(JavaClass::reflect);
    }

    private static Stream<String> codes() {
        return codedEnums()
                .map(type -> "codes " + nameOf(type)
                        + Arrays.stream(type.getEnumConstants())
                                .map(constant -> " " + ((Enum<?>) constant).name() + "=" + ((Coded) constant).code())
                                .collect(joining()));
    }

    private static Stream<String> records() {
        return Stream.of(
                        DECANT.get(RecordCodec.class).getMethod("out"),
                        DECANT.get(Json.class).getMethod("writeStored", Record.class))
                .flatMap(begin -> begin.getAccessesToSelf().stream())
                .filter(call -> !call.getOriginOwner().isEquivalentTo(Json.class))
                .map(call -> ((JavaMethod) call.getOrigin()).reflect())
                .distinct()
                .map(writer -> "record " + nameOf(writer.getDeclaringClass()) + "." + writer.getName() + " "
                        + writtenBy(writer));
    }

    private static String writtenBy(Method writer) {
        boolean isStatic = Modifier.isStatic(writer.getModifiers());
        assertThat((isStatic || writer.getDeclaringClass().isRecord())
                        && List.of(byte[].class, MetadataRow.class).contains(writer.getReturnType()))
                .as("%s must be static or of a record, and return its bytes or its line", writer)
                .isTrue();
        Object written = SampleValues.call(writer, isStatic ? null : SampleValues.of(writer.getDeclaringClass(), ""));
        return written instanceof MetadataRow line
                ? line + " " + HexFormat.of().formatHex(line.value())
                : HexFormat.of().formatHex((byte[]) written);
    }

    /** Their tags and types decide their bytes, by the rules that the codec's own test holds. */
    private static Stream<String> taggedRecords() {
        return DECANT.stream()
                .filter(JavaClass::isRecord)
                .map(JavaClass::reflect)
                .filter(type ->
                        Arrays.stream(type.getRecordComponents()).anyMatch(it -> it.isAnnotationPresent(Tag.class)))
                .map(type -> "tagged " + nameOf(type)
                        + Arrays.stream(type.getRecordComponents())
                                .map(it -> " " + it.getAnnotation(Tag.class).value() + "=" + it.getName() + ":"
                                        + it.getGenericType().getTypeName().replaceAll("\\w+[.$]", ""))
                                .collect(joining()));
    }

    private static Stream<String> storeCalls() {
        return DECANT.stream()
                .flatMap(type -> type.getFields().stream())
                .filter(field -> field.getRawType().isEquivalentTo(Call.class))
                .map(JavaField::reflect)
                .filter(field -> Modifier.isStatic(field.getModifiers()))
                .map(field -> (Call<?, ?>)
                        ReflectionSupport.tryToReadFieldValue(field, null).getOrThrow(IllegalStateException::new))
                .map(call -> "call %02d %s %s %s %s"
                        .formatted(
                                call.code(),
                                call.name(),
                                call.callee(),
                                nameOf(call.request()),
                                nameOf(call.answer())));
    }

    private static String nameOf(Class<?> type) {
        return type.getName().substring("dev.decant.".length());
    }
}
