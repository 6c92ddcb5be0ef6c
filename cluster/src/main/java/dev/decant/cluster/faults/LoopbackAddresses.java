package dev.decant.cluster.faults;

import java.net.InetAddress;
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

    public static LoopbackAddresses draw(RandomGenerator random) {
        return new LoopbackAddresses("127." + random.nextInt(16, 255) + "." + random.nextInt(256));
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
