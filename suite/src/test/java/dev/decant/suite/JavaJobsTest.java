package dev.decant.suite;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JavaJobsTest {
    @TempDir
    Path root;

    @BeforeEach
    void writeAProject() throws IOException {
        Files.writeString(root.resolve("pom.xml"), "<module>untested</module><module>new</module>");
        Path sources = Files.createDirectories(root.resolve("new/src/test/java/p"));
        for (String type : List.of("ATest", "BTest", "CostlyTest", "ClusterIT", "Helper")) {
            Files.writeString(sources.resolve(type + ".java"), "class " + type);
        }
    }

    @Test
    void eachTestOfANewModuleIsInExactlyOneJob() throws IOException {
        assertThat(jobs(new Choice("")))
                .containsExactly(
                        "integration/new/ClusterIT [-Dtest=p/ClusterIT]",
                        "unit/new/CostlyTest [-Dtest=p/CostlyTest]",
                        "unit/new [-Dtest=p/ATest,p/BTest]");
    }

    @Test
    void wordsChooseTestsAndAMisspeltOneIsNoticed() throws IOException {
        Choice choice = new Choice("BTest,integration/,Custly");
        assertThat(jobs(choice))
                .containsExactly("integration/new/ClusterIT [-Dtest=p/ClusterIT]", "unit/new [-Dtest=p/BTest]");
        assertThat(choice.unused()).containsExactly("Custly");
    }

    private List<String> jobs(Choice choice) throws IOException {
        return JavaJobs.in(root, choice, "unit/new/CostlyTest"::equals).stream()
                .map(job -> job.name() + " "
                        + job.command().apply(root).stream()
                                .filter(word -> word.startsWith("-Dtest="))
                                .toList())
                .toList();
    }
}
