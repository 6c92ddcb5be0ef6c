package dev.decant.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.server.http.Call;
import dev.decant.server.http.Problem;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Wraps a position so that any server can read it, and a damaged one, or one from another listing, is refused. The
 * checksum is no signature: a forged cursor gives only what its token could have asked for.
 */
record Cursors(String listing) {
    /** Null, for the end, stays null. */
    String seal(String position) {
        if (position == null) {
            return null;
        }
        byte[] bytes = position.getBytes(UTF_8);
        CRC32C crc = new CRC32C();
        crc.update((listing + " ").getBytes(UTF_8));
        crc.update(bytes);
        ByteBuffer sealed = ByteBuffer.allocate(Integer.BYTES + bytes.length)
                .putInt((int) crc.getValue())
                .put(bytes);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(sealed.array());
    }

    Optional<String> open(Call call) {
        return call.query("cursor").map(this::open);
    }

    String open(String cursor) {
        try {
            byte[] sealed = Base64.getUrlDecoder().decode(cursor);
            String position = new String(Arrays.copyOfRange(sealed, Integer.BYTES, sealed.length), UTF_8);
            if (seal(position).equals(cursor)) {
                return position;
            }
        } catch (IllegalArgumentException e) {
            throw refusal();
        }
        throw refusal();
    }

    static Problem refusal() {
        return Problem.invalid(
                "invalid-cursor", "pass a cursor just as an earlier page of the same listing gave it, or none");
    }
}
