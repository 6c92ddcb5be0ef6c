package dev.decant.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** One record's bytes as its file has them, and the line on which it begins. */
record RawRecord(long line, byte[] bytes) {
    /** Each record is decoded by itself, so that a bad byte spoils no other. */
    String text() {
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (CharacterCodingException e) {
            throw bad("is not UTF-8");
        }
    }

    /** @param cause follows "line 7", as in "is not UTF-8" */
    BadRecord bad(String cause) {
        return new BadRecord("line " + line + " " + cause, line, bytes);
    }
}
