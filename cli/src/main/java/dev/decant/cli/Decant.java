package dev.decant.cli;

import picocli.AutoComplete.GenerateCompletion;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;

/** The root of the command line. Each verb lives in the module that does its work, and is listed here. */
@Command(
        name = "decant",
        description = "A JSON table store across sites, whose tables move while they stay live.",
        version = "decant 0.1.0",
        mixinStandardHelpOptions = true,
        usageHelpAutoWidth = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            Lab.class,
            GenerateCompletion.class,
            HelpCommand.class,
        })
public final class Decant {
    private Decant() {}

    public static void main(String[] args) {
        System.exit(new CommandLine(new Decant()).execute(args));
    }
}
