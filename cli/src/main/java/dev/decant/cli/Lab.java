package dev.decant.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;

/** The verbs that put Decant itself to the test. */
@Command(
        name = "lab",
        description = "Simulate, load, break and benchmark Decant.",
        subcommands = {
            HelpCommand.class,
        })
final class Lab {}
