package dev.decant.node;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.importer.ImportOption.Predefined.DO_NOT_INCLUDE_TESTS;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaFieldAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Keeps the back doors into Cassandra in one package, and the page that lists them true. */
class BackDoorsTest {
    private static final String INTERNALS = "dev.decant.node.internals";
    private static final Path PAGE = Path.of("../docs/cassandra-internals.md");
    private static final JavaClasses NODE =
            new ClassFileImporter().withImportOption(DO_NOT_INCLUDE_TESTS).importPackages("dev.decant.node");

    @SuppressWarnings("ImmutableEnumChecker") // the predicates have no state
    enum BackDoor {
        REFLECTION(named("(java.lang.reflect|java.lang.invoke|sun.misc)\\..*|.*\\.getProtectedField\\(.*")),
        MESSAGING(named("org.apache.cassandra.net.(MessagingService.instance|Verb.handler|Message.(out|builder)).*")),
        CLASS_IN_CASSANDRAS_PACKAGE(named("org.apache.cassandra.db.commitlog.SharedSyncService\\..*")),
        UNSAFE_METHOD(named("org.apache.cassandra[^(]*\\.\\w*[uU]nsafe\\w*\\(.*")),
        GLOBAL_SETTER(named(
                "org.apache.cassandra[^(]*\\.(DatabaseDescriptor|Storage(Proxy|Service)|Keyspace|FileUtils).set.*")),
        /** A subclass may write the fields that it inherits. */
        FIELD_WRITE(access -> access instanceof JavaFieldAccess field
                && field.getAccessType() == JavaFieldAccess.AccessType.SET
                && access.getTargetOwner().getName().startsWith("org.apache.cassandra")),
        FOR_TESTS_ONLY(access -> access.getTarget()
                .resolveMember()
                .filter(member -> member.isAnnotatedWith("com.google.common.annotations.VisibleForTesting"))
                .isPresent());

        private final Predicate<JavaAccess<?>> isUsedBy;

        BackDoor(Predicate<JavaAccess<?>> isUsedBy) {
            this.isUsedBy = isUsedBy;
        }

        private static Predicate<JavaAccess<?>> named(String signatures) {
            Pattern pattern = Pattern.compile(signatures);
            return access -> pattern.matcher(access.getTarget().getFullName()).matches();
        }
    }

    @ParameterizedTest
    @EnumSource
    void onlyOnePackageUsesIt(BackDoor door) {
        noClasses()
                .that()
                .resideOutsideOfPackage(INTERNALS)
                .should()
                .accessTargetWhere(describe(door.name(), door.isUsedBy))
                .check(NODE);
    }

    /** Or the rule above could not fail. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "FIELD_WRITE")
    void thatPackageIsSeenToUseIt(BackDoor door) {
        assertThat(NODE.getPackage(INTERNALS).getClasses().stream().flatMap(it -> it.getAccessesFromSelf().stream()))
                .anyMatch(door.isUsedBy);
    }

    /** No class of the node writes a field of Cassandra's, but this test does. */
    @Test
    void aWriteToAFieldIsSeen() {
        assertThat(new ClassFileImporter().importClass(InternalsTest.class).getAccessesFromSelf())
                .anyMatch(BackDoor.FIELD_WRITE.isUsedBy);
    }

    @Test
    void thatPackageUsesNothingElseOfDecant() {
        noClasses()
                .that()
                .resideInAPackage(INTERNALS)
                .should()
                .dependOnClassesThat(describe(
                        "lie in Decant's other packages",
                        it -> it.getName().startsWith("dev.decant")
                                && !it.getPackageName().equals(INTERNALS)))
                .check(NODE);
    }

    @Test
    void thePageNamesEveryClassThatUsesCassandra() throws IOException {
        List<String> users = NODE.stream()
                .filter(it -> it.getDirectDependenciesFromSelf().stream()
                        .anyMatch(on -> on.getTargetClass().getName().startsWith("org.apache.cassandra")))
                .map(it -> "`" + it.getName().replaceAll(".*\\.|\\$.*", ""))
                .distinct()
                .toList();
        assertThat(users).isNotEmpty();
        String page = Files.readString(PAGE);
        assertThat(users)
                .filteredOn(name -> !page.contains(name + "`") && !page.contains(name + "."))
                .isEmpty();
    }

    /** The page shortens a long name with an ellipsis. */
    @Test
    void everyTestThatThePageNamesExists() throws IOException {
        List<Path> sources = new ArrayList<>();
        for (String module : List.of("node", "cli", "lab")) {
            try (Stream<Path> files = Files.walk(Path.of("..", module, "src/test"))) {
                files.forEach(sources::add);
            }
        }
        var named = Pattern.compile("`(\\w+(?:Test|IT|Cases|Contract))(?:\\.(\\w+))?")
                .matcher(Files.readString(PAGE))
                .results()
                .toList();
        assertThat(named).isNotEmpty().allSatisfy(test -> {
            Path source = sources.stream()
                    .filter(file -> file.endsWith(test.group(1) + ".java"))
                    .findAny()
                    .orElseThrow(() -> new AssertionError("there is no " + test.group(1)));
            assertThat(test.group(2) == null || Files.readString(source).contains("void " + test.group(2)))
                    .as(test.group())
                    .isTrue();
        });
    }
}
