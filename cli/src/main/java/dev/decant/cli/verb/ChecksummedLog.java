package dev.decant.cli.verb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.decant.cli.file.PartialFile;
import dev.decant.cli.terminal.ExitCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * A file of JSON records that only grows. Each line begins with a checksum of its record and of the checksum before,
 * so a line that is changed, lost or moved shows. A last line with no end was torn by a crash, and does not count.
 */
final class ChecksummedLog<T> {
    private static final ObjectMapper JSON =
            new ObjectMapper().setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

    private final Path file;
    private final List<T> records = new ArrayList<>();
    private String checksum = "";
    private long length;
    private long lengthOnDisk;

    /** A file that is not there is an empty log. */
    ChecksummedLog(Path file, Class<T> type) throws IOException {
        this.file = file;
        byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        lengthOnDisk = bytes.length;
        String[] lines = new String(bytes, UTF_8).split("\n", -1);
        for (int i = 0; i < lines.length - 1; i++) {
            String json = lines[i].substring(lines[i].indexOf(' ') + 1);
            if (!lines[i].equals(advance(json))) {
                throw ExitCode.REFUSED.because(file + " is damaged at line " + (i + 1));
            }
            records.add(JSON.readValue(json, type));
        }
    }

    List<T> records() {
        return List.copyOf(records);
    }

    /** It is on disk when this returns. */
    void append(T record) throws IOException {
        try (FileChannel out = FileChannel.open(file, CREATE, WRITE)) {
            out.lock();
            if (out.size() != lengthOnDisk) {
                throw ExitCode.FAILED.because("another command is writing to " + file);
            }
            out.truncate(length).position(length);
            ByteBuffer line = UTF_8.encode(advance(JSON.writeValueAsString(record)) + "\n");
            while (line.hasRemaining()) {
                out.write(line);
            }
            out.force(true);
        }
        if (records.isEmpty()) {
            PartialFile.syncName(file);
        }
        lengthOnDisk = length;
        records.add(record);
    }

    private String advance(String json) {
        checksum = sha256((checksum + json).getBytes(UTF_8));
        String line = checksum + " " + json;
        length += line.getBytes(UTF_8).length + 1;
        return line;
    }

    static String sha256(byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
