package dev.decant.cli.file;

import dev.decant.cli.terminal.ExitCode;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** A stream's bytes from the start of the next record on. They are kept until taken, so a bad record can be set aside whole. */
final class RecordBuffer {
    static final int END = -1;

    /** A document has at most 1 MiB, but indentation and escapes can make its record many times that. */
    private static final int MOST_BYTES = 32 << 20;

    private final InputStream in;
    private byte[] bytes = new byte[64 << 10];
    private int start;
    private int end;
    private boolean hasEnded;
    private long line = 1;
    private int previous;

    RecordBuffer(InputStream in) {
        this.in = in;
    }

    static boolean isLineEnd(int c) {
        return c == '\n' || c == '\r' || c == END;
    }

    /** The byte that lies so far ahead, or {@link #END}. */
    int at(int offset) {
        while (start + offset >= end) {
            if (!readMore()) {
                return END;
            }
        }
        return bytes[start + offset] & 0xff;
    }

    /** The offset at which the line of this offset ends. */
    int endOfLine(int offset) {
        int at = offset;
        while (!isLineEnd(at(at))) {
            at++;
        }
        return at;
    }

    /** Where files were joined, each may have brought its byte order mark. */
    boolean skipByteOrderMark() {
        boolean isThere = at(0) == 0xef && at(1) == 0xbb && at(2) == 0xbf;
        skip(isThere ? 3 : 0);
        return isThere;
    }

    /** Only bytes that have been looked at. */
    RawRecord take(int length) {
        var taken = new RawRecord(line, Arrays.copyOfRange(bytes, start, start + length));
        skip(length);
        return taken;
    }

    void skip(int length) {
        for (int until = start + length; start < until; start++) {
            int c = bytes[start];
            line += c == '\r' || (c == '\n' && previous != '\r') ? 1 : 0;
            previous = c;
        }
    }

    /** For a fault behind which no record can be found. */
    ExitCode.Stop broken(String cause) {
        return ExitCode.FAILED.because("line " + line + " " + cause);
    }

    private boolean readMore() {
        if (hasEnded) {
            return false;
        }
        if (end - start >= MOST_BYTES) {
            throw broken("begins a record of over 32 MiB, and a document has at most 1 MiB");
        }
        if (end == bytes.length) {
            bytes = Arrays.copyOfRange(bytes, start, start + Math.max(bytes.length, 2 * (end - start)));
            end -= start;
            start = 0;
        }
        try {
            int count = in.read(bytes, end, bytes.length - end);
            hasEnded = count < 0;
            end += Math.max(0, count);
            return !hasEnded;
        } catch (IOException e) {
            throw broken("cannot be read: " + (e instanceof EOFException ? "the gzip is cut short" : e.getMessage()));
        }
    }
}
