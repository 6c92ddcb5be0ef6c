package dev.decant.sim.campaign;

import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** What a simulated world keeps its rows in. */
public enum StoreKind {
    /** A model of it, behind the ports. */
    CASSANDRA,
    /** The real nodes, on a simulated network and simulated disks. */
    OWN;

    private static final Pattern FOR_CASSANDRA = Pattern.compile("(?m)^deploy (?!.* own).*$");

    /** The story as it is played on this store. One for Cassandra may put its repair off, which the own store has no need of. */
    public String adapt(String story) {
        return this == OWN
                ? FOR_CASSANDRA
                        .matcher(story)
                        .replaceFirst(line -> line.group().replaceFirst(" round-rest \\S+", "") + " own")
                : story;
    }

    static final class Parser implements ITypeConverter<StoreKind> {
        @Override
        public StoreKind convert(String name) {
            return switch (name) {
                case "own" -> OWN;
                case "cassandra", "" -> CASSANDRA;
                default -> throw new TypeConversionException("the stores are own and cassandra, not " + name);
            };
        }
    }
}
