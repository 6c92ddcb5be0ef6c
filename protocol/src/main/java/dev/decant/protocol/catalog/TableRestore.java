package dev.decant.protocol.catalog;

import dev.decant.protocol.catalog.Fact.OfRestore.Phase;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * The merge: what the facts of one incarnation say about its restore, and about its reverts.
 *
 * <pre>
 * it is a restored table = the order that gave it its first primary names a source
 * a site serves it       = it is no restored table, or it is whole in that site
 * </pre>
 *
 * <p>The source is in the order itself, so no site can learn of the primary without it. The restore's first act is to repeat it in a fact
 * that no later order prunes.
 */
public record TableRestore(TableIncarnation table, List<Fact.OfRestore> facts) {
    private static final String BY_CLIENT = "client:";

    /** The source of a table that a client fills, and then calls whole. It names the creation, so that a rival's is another. */
    public static String clientSource(String creation) {
        return BY_CLIENT + creation;
    }

    /** A bucket's has spaces. */
    public static boolean isOfClient(String source) {
        return source.startsWith(BY_CLIENT) && !source.contains(" ");
    }

    public boolean awaitsClient() {
        return isOpen() && source().filter(TableRestore::isOfClient).isPresent();
    }

    /** Empty unless it is a restored table. A creation that has lost its race to a table which was served restores nothing. */
    public Optional<String> source() {
        return detailOf(Phase.BEGUN)
                .or(() -> table.orders().stream()
                        .filter(it -> it.reached(Step.PROMOTED))
                        .reduce((higher, lower) -> lower)
                        .filter(first -> first.confirmations().stream()
                                .allMatch(it -> it.step() != Step.MIRRORING
                                        || it.primary().isEmpty()))
                        .map(first -> first.order().restore())
                        .filter(it -> !it.isEmpty()));
    }

    /** The same, but before the table has a primary, that of the creation which is winning. */
    public Optional<String> expectedSource() {
        return table.primary().isPresent()
                ? source()
                : Optional.of(table.top().order().restore()).filter(it -> !it.isEmpty());
    }

    public boolean hasBegun() {
        return detailOf(Phase.BEGUN).isPresent();
    }

    public boolean isWholeIn(String site) {
        return isWhole()
                || facts.stream()
                        .anyMatch(it ->
                                it.phase() == Phase.WHOLE_IN && it.detail().equals(site));
    }

    private boolean isWhole() {
        return detailOf(Phase.WHOLE).isPresent();
    }

    public boolean isAwaitedIn(String site) {
        return !isWholeIn(site) && expectedSource().isPresent();
    }

    /** Whether some site may still lack rows. */
    public boolean isOpen() {
        return !isWhole() && expectedSource().isPresent();
    }

    /** Why it cannot become whole. A mover that has restored all of it outranks one that met a damaged object. */
    public Optional<String> failureIn(String site) {
        if (expectedSource().isEmpty()
                && table.orders().stream().anyMatch(it -> !it.order().restore().isEmpty())) {
            return Optional.of("another call created this table at the same time, and nothing was restored");
        }
        return detailOf(Phase.FAILED).filter(cause -> !isWholeIn(site));
    }

    /** Whether deletions may be missing that came before its point, so that an absent key need not be a new one. A client brings none. */
    public boolean lacksMarkers() {
        return detailOf(Phase.LACKS_MARKERS).isPresent()
                || source().filter(TableRestore::isOfClient).isPresent();
    }

    /** The greatest timestamp at which a revert has begun, or 0. Every later write leaves a greater one in its row. */
    public long revertMark() {
        return facts.stream()
                .filter(it -> it.phase() == Phase.REVERTED)
                .mapToLong(it -> HexFormat.fromHexDigitsToLong(it.detail()))
                .max()
                .orElse(0);
    }

    private Optional<String> detailOf(Phase phase) {
        return facts.stream()
                .filter(it -> it.phase() == phase)
                .map(Fact.OfRestore::detail)
                .findFirst();
    }
}
