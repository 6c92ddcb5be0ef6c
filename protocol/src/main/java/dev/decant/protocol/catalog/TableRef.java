package dev.decant.protocol.catalog;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.Unavailable;
import java.util.HexFormat;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Pattern;

/**
 * Which table a request means: whichever has the name when it arrives, or one incarnation of that name and no other.
 *
 * <p>Clients know an incarnation as the table's id. That has the incarnation's number, which no move, prune or racing
 * creation changes, after a hash of the name, so that an id given with the wrong name is refused.
 */
public record TableRef(String name, OptionalInt incarnation) {
    private static final HexFormat HEX = HexFormat.of();
    private static final Pattern ID = Pattern.compile("[0-9a-f]{16}");

    public static TableRef named(String name) {
        return new TableRef(name, OptionalInt.empty());
    }

    public static TableRef of(String name, int incarnation) {
        return new TableRef(name, OptionalInt.of(incarnation));
    }

    /** @throws IllegalArgumentException if no table of this name can have the id */
    public static TableRef parse(String name, Optional<String> id) {
        if (id.isEmpty()) {
            return named(name);
        }
        if (!id.get().startsWith(hashOf(name)) || !ID.matcher(id.get()).matches()) {
            throw new IllegalArgumentException("give the id just as a table named " + name + " shows it");
        }
        return of(name, HexFormat.fromHexDigits(id.get(), 8, 16));
    }

    /** Only for one that means an incarnation. */
    public String id() {
        return hashOf(name) + HEX.toHexDigits(incarnation.orElseThrow());
    }

    public boolean allows(int otherIncarnation) {
        return incarnation.isEmpty() || incarnation.getAsInt() == otherIncarnation;
    }

    /** The table, unless it has been deleted. */
    public Optional<TableIncarnation> in(TableFacts facts) {
        return facts.current().filter(current -> allows(current.number()));
    }

    public RequestRefused notFound() {
        return RequestRefused.noTable(toString());
    }

    /** No refusal: the site may have served the table, and lost the record that it is ready. */
    public Unavailable notReady() {
        return new Unavailable("table " + name + " is in the last step of its creation; try again shortly");
    }

    /** For a view of the table that has no live storage. */
    public Unavailable notServedBy(TableView view) {
        return view.isRestoring()
                ? new Unavailable(
                        Unavailable.Reason.RESTORING,
                        "table " + name + " is not whole yet; its status shows whether its restore goes on",
                        null)
                : notReady();
    }

    @Override
    public String toString() {
        return incarnation.isEmpty() ? name : name + " with id " + id();
    }

    private static String hashOf(String name) {
        return HEX.toHexDigits(name.hashCode());
    }
}
