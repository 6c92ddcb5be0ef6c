package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cli.terminal.ExitCode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class UsageTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tabel                                                 | Did you mean: decant table
            move                                                  | Examples:
            table create reviews                                  | --placement
            move start reviews                                    | give --placement, --shards or both
            move start reviews --shards 4 --retain soon           | not a duration such as
            background set --max-rate fast                        | not a rate such as
            doc put reviews -Vx3Qk9 {}                            | Put -- before a key
            doc put reviews -h {}                                 | Put -- before a key
            doc get reviews --version                             | Put -- before a key
            doc delete reviews -hQ2_zL --yes                      | Put -- before a key
            doc delete reviews -yh                                | Put -- before a key
            backup -hot                                           | take no arguments
            backup s3://bucket/day1                               | only local paths
            backup S3:/bucket                                     | only local paths
            backup me@vault:day1                                  | only local paths
            backup vault:backups/day1                             | only local paths
            backup nas:backups                                    | only local paths
            backup vault:                                         | only local paths
            backup \\\\vault\\share                               | only local paths
            deploy render t.yaml --out=                           | the path is empty
            backup ~/day1                                         | write $HOME
            restore gs://bucket/day1                              | only local paths
            doc export reviews file:///tmp/out.jsonl              | only local paths
            doc import reviews in.csv --rejects az://box/bad      | only local paths
            deploy render t.yaml --out vault:/srv/out             | only local paths
            cluster up --dir hdfs://name/cluster                  | only local paths
            table list --dir s3://bucket/cluster                  | only local paths
            doc export reviews reviews:2019.jsonl --dir ./s3:/x   | no cluster in
            table list --url localhost                            | is not a URL
            table list --dir /nowhere                             | decant cluster up --dir /nowhere
            apply /nowhere.plan --url http://127.0.0.1:1 --token t     | no such file: /nowhere.plan
            """)
    void aMistakeSaysWhatToChange(String command, String advice) {
        Run run = Run.of(command.split(" ")).exits(ExitCode.USAGE);

        assertThat(run.err()).contains(advice);
        assertThat(run.out()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "doc put t k {} --json --ttl 30, --ttl",
        "doc put t k {} --ttl 30 --json, --ttl",
        "table create t --json, --placement",
        "tabel list --json, tabel",
        "doc get t -h --json, take no arguments",
        "doc get t \uFFFD --json, locale"
    })
    void aMistakeIsJsonToo(String command, String cause) {
        Run run = Run.of(command.split(" ")).exits(ExitCode.USAGE);

        assertThat(run.json().at("/error/detail").asText()).contains(cause);
        assertThat(run.json().at("/exit").asInt()).isEqualTo(ExitCode.USAGE.code());
    }

    @Test
    void eachExitCodeKeepsItsNumber() {
        assertThat(List.of(
                        ExitCode.OK,
                        ExitCode.FAILED,
                        ExitCode.USAGE,
                        ExitCode.REFUSED,
                        ExitCode.STILL_RUNNING,
                        ExitCode.UNREACHABLE))
                .map(ExitCode::code)
                .containsExactly(0, 1, 2, 3, 4, 5);
    }

    @Test
    void silenceHasItsOwnExitCodeAndIsJsonToo() {
        Run run = Run.of("status", "--url", "http://127.0.0.1:1", "--token", "t", "--json");

        assertThat(run.exits(ExitCode.UNREACHABLE).json().at("/error/detail").asText())
                .contains("cannot connect");
    }

    @Test
    void everyExampleOfAnOperatorsVerbParses() {
        List<String> examples = operatorsNouns()
                .flatMap(noun ->
                        Arrays.stream(noun.getCommandSpec().usageMessage().footer()))
                .flatMap(footer -> Arrays.stream(footer.split("\\n|%n|[|>]")))
                .map(String::strip)
                .filter(line -> line.startsWith("decant "))
                .toList();

        assertThat(examples)
                .hasSizeGreaterThan(20)
                .allSatisfy(example -> Decant.commandLine()
                        .parseArgs(example.replaceAll("'.*'", "{}")
                                .substring("decant ".length())
                                .split(" ")));
    }

    @Test
    void everyOperatorsVerbOffersJson() {
        assertThat(operatorsNouns()
                        .flatMap(noun -> noun.getSubcommands().isEmpty()
                                ? Stream.of(noun)
                                : noun.getSubcommands().values().stream()))
                .allMatch(verb -> verb.getCommandSpec().findOption("--json") != null);
    }

    @Test
    void aVerbsHelpShowsItsOwnExamples() {
        assertThat(Run.of("move", "start", "--help").exits(ExitCode.OK).out())
                .contains("decant move start reviews --shards 64 --hold")
                .doesNotContain("decant move promote");
        assertThat(Run.of("doc", "import", "--help").exits(ExitCode.OK).out()).contains("decant doc import reviews");
    }

    @Test
    void allExamplesAreAligned() {
        assertThat(operatorsNouns()
                        .flatMap(noun -> Arrays.stream(
                                noun.getCommandSpec().usageMessage().footer()))
                        .flatMap(String::lines)
                        .filter(it -> it.strip().startsWith("decant ")))
                .isNotEmpty()
                .allMatch(it -> it.startsWith("  decant "));
    }

    @Test
    void onlyTheNamedNounIsBuilt() {
        assertThat(Decant.commandLine("doc", "get").getSubcommands()).containsOnlyKeys("doc");
        assertThat(Run.of("help", "doc").exits(ExitCode.OK).out()).contains("decant doc get");
    }

    @Test
    void completionKnowsVerbsAndOptions() {
        assertThat(Run.of("completion").exits(ExitCode.OK).out()).contains("rollback", "--idempotency-key");
    }

    private static Stream<CommandLine> operatorsNouns() {
        return Decant.commandLine().getSubcommands().values().stream()
                .filter(noun -> noun.getCommand().getClass().getPackageName().equals("dev.decant.cli.verb"));
    }
}
