package dev.decant.protocol.row;

/**
 * A placement's full name, {@code archive@ring2}, which says where its rows lie: in the groups of that short name, on
 * that ring. Storages hold the full name and the ports take it, so no record that can change stands between a storage
 * and its rows. On a ring of the same name, {@code hot@hot} is written {@code hot}.
 *
 * <p>Operators use the short name. Two placements can come to share one, if both were added at once.
 */
public record PlacementName(String shortName, String ring) {

    public static PlacementName parse(String fullName) {
        int at = fullName.indexOf('@');
        return new PlacementName(at < 0 ? fullName : fullName.substring(0, at), fullName.substring(at + 1));
    }

    public static String shorten(String fullName) {
        return parse(fullName).shortName();
    }

    /** Whether an operator may mean this one, by its short name or with its ring. */
    public boolean isCalled(String given) {
        return shortName.equals(given) || (shortName + '@' + ring).equals(given);
    }

    public String fullName() {
        return shortName.equals(ring) ? ring : shortName + '@' + ring;
    }
}
