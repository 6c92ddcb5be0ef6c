package dev.decant.cluster.faults;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;

/** How a process of the local cluster learns who it is and where the switchboard is. */
public final class FaultHooks {
    private static final String ADDRESS = "decant.rig.address";
    private static final String ISOLABLE = "decant.rig.isolable";
    private static final String SWITCHES = "decant.rig.switchboard";

    private FaultHooks() {}

    /** The JVM options that rig a process. Without the first, Netty never loads {@link ConnectionInterceptor}. */
    public static List<String> options(String address, Path switches) {
        return List.of(
                "-Dio.netty.bootstrap.extensions=serviceload",
                "-D" + ADDRESS + "=" + address,
                "-D" + SWITCHES + "=" + switches);
    }

    /** This process's address, with any port. */
    static InetSocketAddress self() {
        return new InetSocketAddress(System.getProperty(ADDRESS), 0);
    }

    static int process() {
        return LoopbackAddresses.process(System.getProperty(ADDRESS));
    }

    static Clock wall() {
        FaultSwitches switches = switches();
        int process = process();
        InstantSource skewed = () -> Instant.now().plusNanos(switches.skewNanos(process));
        return skewed.withZone(ZoneOffset.UTC);
    }

    /** Only a server or a mover can be isolated. */
    static void allowIsolation() {
        System.setProperty(ISOLABLE, "true");
    }

    static boolean allowsIsolation() {
        return Boolean.getBoolean(ISOLABLE);
    }

    static FaultSwitches switches() {
        return new FaultSwitches(Path.of(System.getProperty(SWITCHES)));
    }
}
