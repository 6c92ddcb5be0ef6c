package dev.decant.server.http;

import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;

/** The value of {@code Date}. Every answer has it, so it is formatted only once a second. */
record DateHeader(long second, AsciiString text) {
    private static volatile DateHeader latest = at(0);

    static AsciiString now() {
        long second = System.currentTimeMillis() / 1000;
        if (latest.second != second) {
            latest = at(second);
        }
        return latest.text;
    }

    private static DateHeader at(long second) {
        return new DateHeader(second, AsciiString.of(DateFormatter.format(Date.from(Instant.ofEpochSecond(second)))));
    }
}
