package dev.decant.cluster.rig;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/** How a process of the local cluster learns who it is and where the switchboard is. */
public final class Rig {
    private static final String ADDRESS = "decant.rig.address";
    private static final String SWITCHBOARD = "decant.rig.switchboard";

    private Rig() {}

    /** The JVM options that rig a process. Without the first, Netty never loads {@link Wiring}. */
    public static List<String> options(String address, Path switchboard) {
        return List.of(
                "-Dio.netty.bootstrap.extensions=serviceload",
                "-D" + ADDRESS + "=" + address,
                "-D" + SWITCHBOARD + "=" + switchboard);
    }

    /** This process's address, with any port. */
    static InetSocketAddress self() {
        return new InetSocketAddress(System.getProperty(ADDRESS), 0);
    }

    static int process() {
        return Addresses.process(System.getProperty(ADDRESS));
    }

    static Switchboard switchboard() {
        return new Switchboard(Path.of(System.getProperty(SWITCHBOARD)));
    }
}
