package dev.decant.cli.file;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The records of a file in one format. */
interface Records {
    /** @param json one well-formed JSON object */
    record Found(RawRecord raw, String json) {}

    /**
     * The next one, or null at the end.
     *
     * @throws BadRecord if that one is bad and has been passed over. After any other failure nothing more can be read
     */
    @Nullable
    Found next() throws IOException;

    /** What some of these records need before them to be a file of their own. */
    default byte[] header() {
        return new byte[0];
    }
}
