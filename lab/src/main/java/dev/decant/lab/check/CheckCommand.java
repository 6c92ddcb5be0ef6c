package dev.decant.lab.check;

import dev.decant.lab.history.History;
import dev.decant.lab.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "check",
        description = "Check recorded histories against the promises. They may come from different machines.")
public final class CheckCommand implements Callable<Integer> {

    @Parameters(
            arity = "1..*",
            paramLabel = "HISTORY",
            description = "Histories of the same tables, the preload's too.")
    private List<Path> files;

    /**
     * Lets one load's history be checked alone. Off, since it excuses writes that no history explains. Turn it on only
     * while others' histories are missing. Not measured; journal 0080.
     */
    @Option(names = "--part", description = "Others wrote to these tables too, and their histories are not here.")
    private boolean part;

    @Option(names = "--least", description = "Reads, and writes, that each site must show (default: ${DEFAULT-VALUE}).")
    private long least = 100;

    @Override
    public Integer call() throws IOException {
        List<History> histories = new ArrayList<>();
        for (Path file : files) {
            histories.add(HistoryFile.read(file));
        }
        Verdict verdict = new Checker(!part, least).check(histories);
        System.out.println(verdict);
        return verdict.violations() == 0 ? 0 : 1;
    }
}
