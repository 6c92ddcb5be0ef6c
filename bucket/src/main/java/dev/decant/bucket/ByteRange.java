package dev.decant.bucket;

import java.net.HttpURLConnection;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The bytes that a read asks for. HTTP lets a store or a cache answer with others. */
record ByteRange(long offset, int length) {
    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (\\d{1,18})-(\\d{1,18})/(\\d{1,18}|\\*)");

    String header() {
        return "bytes=" + offset + "-" + (offset + length - 1);
    }

    /**
     * How many bytes the body must have. Empty unless the head announces all that the object has of this range, and nothing else.
     *
     * @param contentLength negative if the head has none
     */
    OptionalInt bytesIn(int status, @Nullable String contentRange, long contentLength) {
        if (status == HttpURLConnection.HTTP_OK && contentRange == null) {
            boolean isAllAskedFor = offset == 0 && contentLength >= 0 && contentLength <= length;
            return isAllAskedFor ? OptionalInt.of((int) contentLength) : OptionalInt.empty();
        }
        Matcher parts = CONTENT_RANGE.matcher(String.valueOf(contentRange));
        if (status != HttpURLConnection.HTTP_PARTIAL || !parts.matches()) {
            return OptionalInt.empty();
        }
        long bytes = parts.group(3).equals("*") ? length : Math.min(length, Long.parseLong(parts.group(3)) - offset);
        boolean matches = bytes > 0
                && Long.parseLong(parts.group(1)) == offset
                && Long.parseLong(parts.group(2)) == offset + bytes - 1
                && (contentLength < 0 || contentLength == bytes);
        return matches ? OptionalInt.of((int) bytes) : OptionalInt.empty();
    }
}
