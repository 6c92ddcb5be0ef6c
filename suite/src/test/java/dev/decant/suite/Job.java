package dev.decant.suite;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/**
 * Tests that one command runs, from the project's root.
 *
 * @param command is given an empty folder of the job's own
 */
record Job(String name, Company company, Function<Path, List<String>> command, Judge judge) {

    /** How a job gets along with others. */
    enum Company {
        USUAL,
        /** It overloads the machine on purpose. */
        ALONE
    }

    interface Judge {
        Verdict of(int exitCode, List<String> output);
    }
}
