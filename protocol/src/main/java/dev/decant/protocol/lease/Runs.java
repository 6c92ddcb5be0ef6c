package dev.decant.protocol.lease;

import dev.decant.protocol.level.Release;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.ProtocolLoop;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names one start of a server or mover: {@code NAME@RANDOM+RELEASE+LEVEL+MARK}. The name is the key of the process's heartbeat, so
 * whoever sees that it runs also sees what it runs. Release 0.6.0 would refuse a new field in the heartbeat itself.
 */
public final class Runs {
    /** Where each kind of process keeps its heartbeats. */
    public enum Kind {
        SERVER("roster", "m"),
        MOVER("movers", "s");

        private final String partition;

        /** Processes of 0.6.0 take a run that does not end so for one of an even earlier release, and hold some work back. */
        private final String mark;

        Kind(String partition, String mark) {
            this.partition = partition;
            this.mark = mark;
        }

        public MetadataPartition partition() {
            return MetadataPartition.ofSite(partition);
        }
    }

    private static final Pattern TOLD = Pattern.compile("\\+([^+@]+)\\+([0-9]{1,9})\\+[^+@]*$");

    private Runs() {}

    /** A new run for each start: a counter that began again would hide behind the old one. */
    public static String begin(ProtocolLoop loop, Kind kind, String name, Release release) {
        String start = name + "@" + HexFormat.of().toHexDigits(loop.random().nextLong());
        return release.equals(Release.UNTOLD)
                ? start + kind.mark
                : start + "+" + release.name() + "+" + release.level() + "+" + kind.mark;
    }

    public static Release releaseOf(String run) {
        Matcher told = TOLD.matcher(run);
        return told.find() ? new Release(told.group(1), Integer.parseInt(told.group(2))) : Release.UNTOLD;
    }
}
