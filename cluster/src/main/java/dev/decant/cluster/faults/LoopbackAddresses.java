package dev.decant.cluster.faults;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/**
 * The loopback addresses of one local cluster, {@code 127.A.B.N}. Each process has its own, so all use the usual ports.
 * A.B is drawn for the cluster, and N tells both the process and its site.
 */
public record LoopbackAddresses(String prefix) {
    public static final int MAX_SITES = 8;
    static final int MAX_PROCESSES = 256;

    private static final int BLOCK = MAX_PROCESSES / MAX_SITES;
    /** A block's first and last addresses are left out: some tools refuse one that ends in 0 or 255. */
    public static final int MAX_PER_SITE = BLOCK - 2;

    /** Addresses that no socket has. Among a hundred clusters, many side by side, two would else meet now and then. */
    public static LoopbackAddresses draw(RandomGenerator random) {
        String sockets = sockets("tcp") + sockets("tcp6");
        while (true) {
            int a = random.nextInt(16, 255);
            int b = random.nextInt(256);
            // Linux lists an address in hexadecimal, the last byte first, and then a colon and the port.
            if (!sockets.contains("%02X%02X7F:".formatted(b, a))) {
                return new LoopbackAddresses("127." + a + "." + b);
            }
        }
    }

    private static String sockets(String kind) {
        try {
            return Files.readString(Path.of("/proc/net", kind));
        } catch (IOException noSuchKind) {
            return "";
        }
    }

    public static LoopbackAddresses around(String address) {
        return new LoopbackAddresses(address.substring(0, address.lastIndexOf('.')));
    }

    public String of(int site, int indexInSite) {
        return prefix + "." + (site * BLOCK + indexInSite + 1);
    }

    public static int process(String address) {
        return Integer.parseInt(address.substring(address.lastIndexOf('.') + 1));
    }

    static int site(InetAddress address) {
        return process(address.getHostAddress()) / BLOCK;
    }
}
