package dev.decant.cli;

import dev.decant.lab.check.CheckCommand;
import dev.decant.lab.load.LoadCommand;
import dev.decant.lab.load.ReportCommand;
import dev.decant.lab.rig.RigCommand;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;

/** The verbs that put Decant itself to the test. */
@Command(
        name = "lab",
        description = "Simulate, load, break and benchmark Decant.",
        subcommands = {
            HelpCommand.class,
            LoadCommand.class,
            CheckCommand.class,
            ReportCommand.class,
            RigCommand.class,
        })
final class Lab {
    /** The release archive leaves these out. */
    private static final List<String> IN_THE_SOURCE_TREE = List.of(
            "dev.decant.sim.campaign.SimCommand", "dev.decant.lab.bench.Bench", "dev.decant.lab.faults.FaultsCommand");

    static void addWhatIsInstalled(CommandLine lab) {
        for (String name : IN_THE_SOURCE_TREE) {
            try {
                lab.addSubcommand(Class.forName(name));
            } catch (ClassNotFoundException released) {
                return;
            }
        }
    }
}
