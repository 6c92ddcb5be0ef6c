package dev.decant.cli;

import dev.decant.lab.bench.Bench;
import dev.decant.lab.check.CheckCommand;
import dev.decant.lab.faults.FaultsCommand;
import dev.decant.lab.load.LoadCommand;
import dev.decant.lab.load.ReportCommand;
import dev.decant.sim.campaign.SimCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;

/** The verbs that put Decant itself to the test. */
@Command(
        name = "lab",
        description = "Simulate, load, break and benchmark Decant.",
        subcommands = {
            HelpCommand.class,
            SimCommand.class,
            Bench.class,
            FaultsCommand.class,
            LoadCommand.class,
            CheckCommand.class,
            ReportCommand.class,
        })
final class Lab {}
