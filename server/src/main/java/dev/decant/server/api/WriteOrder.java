package dev.decant.server.api;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.documents.Documents;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.DocumentVersion;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.server.http.Problem;
import java.util.Optional;

/**
 * What one request's writes of one key have come to so far, so that each takes effect after those before it. A reserved batch may be
 * tried any number of times, also at once. So a refusal rests only on what all tries find alike: versions that were given, and rulings.
 */
public final class WriteOrder {
    private Version latestRoot = new Version(0, 0);
    private Optional<DocumentVersion> latest = Optional.empty();
    private boolean mayRise;
    private boolean hasFailed;
    private boolean lacksRuling;
    private boolean hasExpired;

    /** What a new version must go above. */
    long latestMicros() {
        return latestRoot.micros();
    }

    /** A plain write is about to be sent. */
    void sending(Documents.Reservation reservation) {
        reached(reservation.version());
        mayRise = reservation.terms().isOnTime() && reservation.terms().isForRounds();
    }

    /** It has been stored, and this gives what its client is told. */
    String stored(Version version) {
        reached(version);
        latest = Optional.of(DocumentVersion.of(version));
        return version.toString();
    }

    void ruled(DocumentVersion version) {
        latest = Optional.of(version);
        reached(version.root());
    }

    /** Whether the row is just as the last write left it, or found it. */
    boolean hasLeft(Row row) {
        return latest.filter(row.shownVersion()::equals).isPresent();
    }

    private void reached(Version root) {
        latestRoot = root.compareTo(latestRoot) > 0 ? root : latestRoot;
    }

    /** A round builds on whatever root it finds, and that may be of a write that came after the next op's reservation. */
    void requireNotOvertaken(Version reserved) {
        if (reserved.compareTo(latestRoot) < 0) {
            throw overtaken(
                    "an earlier op of its key has met a later write than this one's reservation: take a new one");
        }
    }

    /** Versions keep two plain writes in order. But a round that has no ruling would be judged, in its next try, after what follows it. So could a plain write that a round may raise. */
    void requireSettled(boolean isRound) {
        if (hasExpired) {
            throw RequestRefused.reservationExpired();
        }
        if (lacksRuling || (isRound && hasFailed)) {
            throw new Unavailable("an earlier write of this key in the batch, which might land after this one");
        }
    }

    void failed(boolean isRound, Problem problem) {
        boolean isOpen = problem.status() >= 500 || problem.status() == 429;
        hasFailed |= isOpen;
        lacksRuling |= (isRound || mayRise) && isOpen;
        hasExpired |= isRound && problem.status() == 410;
    }

    static Problem overtaken(String detail) {
        return new Problem(412, "reservation-overtaken", detail);
    }
}
