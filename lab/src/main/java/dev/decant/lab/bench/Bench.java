package dev.decant.lab.bench;

import picocli.CommandLine.Command;

/** {@code decant lab bench}. */
@Command(
        name = "bench",
        description = "Measure Decant on a local cluster of its own.",
        subcommands = {
            MoveBench.class,
            SmallMovesBench.class,
            SplitBench.class,
            PointsBench.class,
            ArchiveBench.class,
            IdleBench.class,
            WearBench.class,
            RequestsBench.class,
            OutageBench.class,
            ReadsBench.class,
            RoundsBench.class,
            YcsbBench.class,
            SizeBench.class,
            ColdBench.class,
            NodeBench.class
        })
public final class Bench {}
