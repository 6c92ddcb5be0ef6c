package dev.decant.cluster.faults;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The loopback addresses of one local cluster, {@code 127.A.B.N}. Each process has its own, so all use the usual ports.
 * A.B is drawn for the cluster, and N tells both the process and its site. A site that has used up its block of N goes on in
 * further <em>tiers</em>, which have an A that is never drawn.
 */
public record LoopbackAddresses(String prefix) {
    public static final int MAX_SITES = 8;
    static final int TIERS = 4;
    static final int PER_TIER = 256;

    private static final int BEFORE_FURTHER_TIERS = 12;
    private static final int BLOCK = PER_TIER / MAX_SITES;
    /** A block's first and last addresses are left out: some tools refuse one that ends in 0 or 255. */
    private static final int PER_BLOCK = BLOCK - 2;

    public static final int MAX_PER_SITE = TIERS * PER_BLOCK;

    /** Addresses that no socket has. Among a hundred clusters, many side by side, two would else meet now and then. */
    public static LoopbackAddresses draw(RandomGenerator random) {
        String sockets = sockets("tcp") + sockets("tcp6");
        while (true) {
            int a = random.nextInt(16, 255);
            int b = random.nextInt(256);
            // Linux lists an address in hexadecimal, the last byte first, and then a colon and the port.
            if (IntStream.of(a, BEFORE_FURTHER_TIERS + 1)
                    .noneMatch(it -> sockets.contains("%02X%02X7F:".formatted(b, it)))) {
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
        int tier = indexInSite / PER_BLOCK;
        String start =
                tier == 0 ? prefix : "127." + (BEFORE_FURTHER_TIERS + tier) + prefix.substring(prefix.lastIndexOf('.'));
        return start + "." + (site * BLOCK + indexInSite % PER_BLOCK + 1);
    }

    public static int process(String address) {
        String[] bytes = address.split("\\.", -1);
        int tier = Integer.parseInt(bytes[1]) - BEFORE_FURTHER_TIERS;
        return Integer.parseInt(bytes[3]) + (tier > 0 && tier < TIERS ? tier * PER_TIER : 0);
    }

    static int site(InetAddress address) {
        return process(address.getHostAddress()) % PER_TIER / BLOCK;
    }
}
