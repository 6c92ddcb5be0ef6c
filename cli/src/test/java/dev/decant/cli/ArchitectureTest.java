package dev.decant.cli;

import static com.tngtech.archunit.core.importer.ImportOption.Predefined.DO_NOT_INCLUDE_TESTS;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Arrows point only down. Maven keeps modules from forming a cycle, but lets each see all that lies below it, and this
 * narrows that. It lives here because cli/ sees every module but node/.
 */
class ArchitectureTest {
    private static final JavaClasses DECANT =
            new ClassFileImporter().withImportOption(DO_NOT_INCLUDE_TESTS).importPackages("dev.decant");

    @ParameterizedTest(name = "{0} uses only {1}")
    @CsvSource(delimiter = '|', textBlock = """
            core         | core
            client       | client
            os           | os
            bulk         | bulk core
            cassandra    | cassandra bulk core
            server       | server cassandra bulk os core
            sim          | sim core
            cluster      | cluster client server cassandra bulk os core
            lab          | lab cluster sim client server cassandra bulk os core
            cli.verb     | cli.verb cli.terminal client server cassandra core
            cli.terminal | cli.terminal client
            """)
    void aLayerUsesOnlyThoseBelowIt(String layer, String allowed) {
        DescribedPredicate<JavaClass> ours = JavaClass.Predicates.resideInAPackage("dev.decant..");
        String[] below = Arrays.stream(allowed.split(" "))
                .map(ArchitectureTest::packages)
                .toArray(String[]::new);

        noClasses()
                .that()
                .resideInAPackage(packages(layer))
                .should()
                .dependOnClassesThat(ours.and(JavaClass.Predicates.resideOutsideOfPackages(below)))
                .check(DECANT);
    }

    @Test
    void onlyTheAdaptersAndTheLabSpeakCql() {
        noClasses()
                .that()
                .resideOutsideOfPackages(packages("cassandra"), packages("cluster"), packages("lab"))
                .should()
                .dependOnClassesThat()
                .resideInAPackage("com.datastax..")
                .check(DECANT);
    }

    @Test
    void packagesAreNamedForWhatTheyDo() {
        classes()
                .should()
                .resideOutsideOfPackages("..util..", "..impl..", "..manager..", "..dao..")
                .check(DECANT);
    }

    private static String packages(String layer) {
        return "dev.decant." + layer + "..";
    }
}
