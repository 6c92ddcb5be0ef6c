package dev.decant.sim.campaign;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** What a simulated world keeps its rows in. */
public enum StoreKind {
    /** A model of it, behind the ports. */
    CASSANDRA,
    /** The real nodes, on a simulated network and simulated disks. */
    OWN;

    /** The story as it is played on this store. One that asks for the own store gets it anyway. */
    public String adapt(String story) {
        return this == OWN ? story.replaceFirst("(?m)^(deploy (?!.* own).*)$", "$1 own") : story;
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
