package dev.decant.cli.file;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Reads every path that a command is given. Java would take {@code s3://bucket} for a local folder named {@code s3:}. */
public final class LocalPath {
    /** A URL, or a path as scp takes it. Another colon is fine, as a file may be named after a table. */
    private static final Pattern REMOTE =
            Pattern.compile("(?i)[^/]+:[/\\\\]|[\\w.-]+@[\\w.-]+:|(?:s3[an]?|gs|https?|file):");

    private LocalPath() {}

    public static Path parse(String text) {
        if (REMOTE.matcher(text).lookingAt()) {
            throw new TypeConversionException("'" + text + "' reads as a URL or a remote path, and only local paths"
                    + " are taken. Copy the files with another tool, or put ./ before a local name");
        }
        if (text.equals("~") || text.startsWith("~/")) {
            throw new TypeConversionException("the shell has not expanded the ~ of '" + text + "': write $HOME");
        }
        return Path.of(text);
    }

    /** Whether it stands for standard input or output. */
    public static boolean isStandardStream(Path path) {
        return path.toString().equals("-");
    }
}
