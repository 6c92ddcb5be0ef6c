package dev.decant.lab.demo;

import dev.decant.cluster.ClusterFolder;
import dev.decant.cluster.LocalCluster;
import dev.decant.cluster.MachineResources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description = "Start four sites on this machine, move a table under traffic, check every answer, and clean up.")
public final class DemoCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    /**
     * Takes 16 processes instead of 40 (journal 1600). Off, since one replica shows no quorum. Small machines get it anyway; turn it on for a busy one.
     */
    @Option(names = "--small", description = "One replica in each site, even where the machine has room for three.")
    private boolean small;

    @Override
    public Integer call() throws IOException, InterruptedException {
        MachineResources machine = MachineResources.ofThisProcess();
        DemoSize scale = small ? DemoSize.SMALL : DemoSize.of(machine);
        DemoPrinter printer = new DemoPrinter(spec.commandLine().getOut());
        printer.chapter("Starting four sites, 80 ms apart, on %s", machine);
        if (scale.equals(DemoSize.SMALL)) {
            printer.detail("in the small form: 1 replica in each site, where a real cluster has 3");
        }
        Path dir = Files.createTempDirectory("decant-demo");
        boolean passed = false;
        try (LocalCluster cluster = LocalCluster.up(dir, scale.shape(), step -> printer.detail("%s", step))) {
            passed = new DemoScript(cluster, scale, printer).tell();
        } finally {
            if (passed) {
                ClusterFolder.delete(dir);
                printer.chapter("Every promise held. All processes and files are gone.");
            } else {
                printer.chapter("The demo failed. Its logs and history are in %s", dir);
            }
        }
        return passed ? 0 : 1;
    }
}
