package dev.decant.protocol.rounds;

import dev.decant.protocol.row.Key;
import java.util.HexFormat;

/**
 * Tells the tries of one request from all other requests for its key.
 *
 * @param epoch of the site's count, when it was made. Once that is closed, nobody remembers what became of it
 * @param high of a reservation, its timestamp
 * @param content a digest of what it asks for
 */
public record RequestId(long epoch, long high, long low, long content) {
    /** The same for a request that misuses this one's reservation. */
    String name() {
        return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }

    Key keyBeside(Key record) {
        return new Key(record.hash(), record.text() + name());
    }
}
