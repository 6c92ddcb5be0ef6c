package dev.decant.suite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.suite.Verdict.Status;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only a job that both says that it passed and exits with 0 has passed. In these tables a semicolon ends a line. */
class VerdictsTest {

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                             | 0   | ok c                                 | PASSED   | ''
            ''                             | 0   | nothing                              | FAILED   | no verdict
            ''                             | 137 | ok c                                 | FAILED   | 137
            ''                             | 1   | FAIL c: a write is gone;the logs     | FAILED   | a write is gone
            ''                             | 2   | UNSURE c: too soon                   | UNSURE   | too soon
            ''                             | 2   | UNSURE c: this machine lacks strace  | EXCUSED  | strace
            // may say "too soon": a race  | 2   | UNSURE c: too soon                   | EXCUSED  | a race
            // may say "too soon": a race  | 2   | UNSURE c: the cluster did not start  | UNSURE   | did not start
            // may say "too soon": a race  | 1   | FAIL c: too soon                     | FAILED   | too soon
            // expected to fail            | 1   | FAIL c: a write is gone              | OPEN_BUG | a write is gone
            // expected to fail            | 0   | ok c                                 | OPEN_BUG | may be gone
            // expected to fail            | 2   | UNSURE c: too soon                   | UNSURE   | too soon
            """)
    void ofACase(String script, int exitCode, String output, Status status, String why) {
        check(CaseJobs.judge(script, exitCode, lines(output)), status, why);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 | PASSED a: 1 s;PASSED b: 2 s;PASSED a: 1 s;PASSED b: 2 s | PASSED  | ''
            0 | PASSED a: 1 s;PASSED a: 1 s                             | FAILED  | no verdict
            1 | PASSED a: 1 s;PASSED b: 2 s                             | FAILED  | ended with 1
            1 | FAILED a: 1 s;  - a stale read;PASSED b: 2 s            | FAILED  | a stale read
            0 | PASSED a: 1 s;SKIPPED b: it needs to mount              | EXCUSED | needs to mount
            """)
    void ofScenarios(int exitCode, String output, Status status, String why) {
        check(ScenarioJobs.judge(List.of("a", "b"), exitCode, lines(output)), status, why);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 | [INFO] Tests run: 2, Failures: 0, Errors: 0, Skipped: 1                    | PASSED | ''
            0 | [INFO] Tests run: 0, Failures: 0, Errors: 0, Skipped: 0                    | FAILED | no verdict
            0 | [INFO] BUILD SUCCESS                                                       | FAILED | no verdict
            1 | [ERROR]   A.b:7 lost;[ERROR] Tests run: 2, Failures: 0, Errors: 1, Skipped: 0 | FAILED | A.b:7 lost
            1 | [INFO] Tests run: 2, Failures: 0, Errors: 0, Skipped: 0;[ERROR] VM crash   | FAILED | VM crash
            """)
    void ofMaven(int exitCode, String output, Status status, String why) {
        check(JavaJobs.judge(exitCode, lines("[INFO] Results:;" + output)), status, why);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 | [INFO] BUILD SUCCESS                                    | PASSED | ''
            0 | nothing                                                 | FAILED | no verdict
            1 | [WARNING] A.java:[7,1] [NullAway];[INFO] BUILD FAILURE | FAILED | A.java
            """)
    void ofTheLint(int exitCode, String output, Status status, String why) {
        check(LintJob.judge(exitCode, lines(output)), status, why);
    }

    private static List<String> lines(String output) {
        return List.of(output.split(";"));
    }

    private static void check(Verdict verdict, Status status, String why) {
        assertThat(verdict.status()).isEqualTo(status);
        assertThat(verdict.why()).contains(why);
        assertThat(verdict.failsTheRun()).isEqualTo(verdict.failed() > 0);
    }
}
