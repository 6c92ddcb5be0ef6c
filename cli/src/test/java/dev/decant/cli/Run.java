package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cluster.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** One command, run in this JVM, and what it printed. */
record Run(int exit, String out, String err) {
    static Run of(String... args) {
        var out = new StringWriter();
        var err = new StringWriter();
        int exit = Decant.commandLine(args)
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(args);
        return new Run(exit, out.toString(), err.toString());
    }

    /** Splits the command at spaces, and then puts the value in place of %s. */
    static Run on(LocalCluster cluster, String command, Object... value) {
        Stream<String> words = Stream.of(command.split(" ")).map(word -> word.formatted(value));
        return of(Stream.concat(words, Stream.of("--dir", cluster.dir().toString()))
                .toArray(String[]::new));
    }

    Run exits(ExitCode expected) {
        assertThat(exit).as("the exit code of %s", this).isEqualTo(expected.code());
        assertThat(err).doesNotContain("\tat ", "Exception");
        return this;
    }

    JsonNode json() {
        assertThat(out).hasLineCount(1);
        try {
            return new ObjectMapper().readTree(out);
        } catch (JsonProcessingException e) {
            throw new AssertionError(out, e);
        }
    }
}
