package dev.decant.server.api;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.RecordCodec;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Wraps a position so that any server can read it, and a damaged one, or one from another listing, is refused. The
 * checksum is no signature: a forged cursor gives only what its token could have asked for.
 */
record Cursors(String listing) {
    /** Null, for the end, stays null. */
    @Nullable
    String seal(@Nullable String position) {
        if (position == null) {
            return null;
        }
        return Base64.getUrlEncoder().withoutPadding().encodeToString(encode(position));
    }

    private byte[] encode(String position) {
        return RecordCodec.out().text(position).text(listing).seal();
    }

    Optional<String> open(ApiCall call) {
        return call.query("cursor").filter(cursor -> !cursor.isEmpty()).map(this::open);
    }

    String open(String cursor) {
        try {
            String position = RecordCodec.read(
                            Base64.getUrlDecoder().decode(cursor), in -> List.of(in.text(), in.text()))
                    .get(0);
            if (cursor.equals(seal(position))) {
                return position;
            }
        } catch (IllegalArgumentException | Unavailable e) {
            throw refusal();
        }
        throw refusal();
    }

    static Problem refusal() {
        return Problem.invalid(
                "invalid-cursor", "pass a cursor just as an earlier page of the same listing gave it, or none");
    }
}
