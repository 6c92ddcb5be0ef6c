package dev.decant.cluster.layout;

import java.util.Locale;

/** An API server or a mover. */
public record ServiceProcess(Kind kind, String name, String site, String address, int port) {
    public enum Kind {
        SERVER(8080),
        MOVER(8280);

        /** How many of a kind one host has ports for. */
        public static final int MAX_PER_HOST = 200;

        private final int firstPort;

        Kind(int firstPort) {
            this.firstPort = firstPort;
        }

        public int port(int indexOnHost) {
            return firstPort + indexOnHost;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public String url(boolean secure) {
        return (secure ? "https://" : "http://") + address + ":" + port;
    }
}
