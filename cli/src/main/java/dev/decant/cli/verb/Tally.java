package dev.decant.cli.verb;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.cli.terminal.Units;

/** Counts the documents of an import or an export. */
final class Tally {
    private final long began = System.nanoTime();
    private long documents;
    private long bytes;

    record Total(long documents, long bytes, double seconds) {
        @Override
        public String toString() {
            return "%s, %s in %s (%s/s)"
                    .formatted(
                            Units.count(documents, "document"),
                            Units.bytes(bytes),
                            Units.seconds(seconds),
                            Units.bytes(bytes / seconds));
        }
    }

    synchronized void add(String json) {
        documents++;
        bytes += json.getBytes(UTF_8).length;
    }

    synchronized Total total() {
        return new Total(documents, bytes, (System.nanoTime() - began) / 1e9);
    }
}
