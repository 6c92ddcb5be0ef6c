package dev.decant.cli.file;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Reads every path that a command is given. Java would take {@code s3://bucket} for a local folder named {@code s3:}. */
public final class LocalPath {
    /** A URL, a Windows share, or a path as scp and rclone take it. Another colon is fine, as a file may be named after a table. */
    private static final Pattern REMOTE =
            Pattern.compile("(?i)[^/]+:[/\\\\]|[\\w.-]+@[\\w.-]+:|(?:s3[an]?|gs|https?|file):"
                    + "|[a-z][\\w.-]*:(?:$|[a-z~][^/]*/.|[a-z~][\\w-]*/?$)|\\\\");

    private LocalPath() {}

    public static Path parse(String text) {
        if (text.isEmpty()) {
            // An unset variable in a script would otherwise stand for the working folder.
            throw new TypeConversionException("the path is empty. For the working folder, write a dot");
        }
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
