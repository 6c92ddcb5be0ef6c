package dev.decant.lab.rig;

import picocli.CommandLine.Command;

/** {@code decant lab rig}. */
@Command(
        name = "rig",
        description = "Count how fast batches move under traffic, on machines of your own. See lab/RIG.md.",
        subcommands = {RigCpuCommand.class, RigRunCommand.class, RigReportCommand.class, RigTimeCommand.class})
public final class RigCommand {}
