package dev.decant.cluster.faults;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/** How a process of the local cluster learns who it is and where the switchboard is. */
public final class FaultHooks {
    private static final String ADDRESS = "decant.rig.address";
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

    static FaultSwitches switches() {
        return new FaultSwitches(Path.of(System.getProperty(SWITCHES)));
    }
}
