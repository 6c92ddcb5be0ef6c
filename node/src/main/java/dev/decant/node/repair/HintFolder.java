package dev.decant.node.repair;

import static java.util.stream.Collectors.toSet;

import java.io.File;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Bounds the folder of hints in bytes. Each site has its own share, so that one that is away takes no other's. */
final class HintFolder {
    /** Of the free space, so that the share shrinks as rows fill the disk. */
    private static final int PARTS = 16;

    private static final Pattern NAME =
            Pattern.compile("(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})-.*\\.hints");

    private HintFolder() {}

    /** @param siteOf by a node's host id */
    static Set<String> sitesWithoutRoom(File folder, long freeBytes, Function<UUID, Optional<String>> siteOf) {
        Map<String, Long> bytes = new HashMap<>();
        for (File file : Objects.requireNonNullElse(folder.listFiles(), new File[0])) {
            Matcher name = NAME.matcher(file.getName());
            if (name.matches()) {
                siteOf.apply(UUID.fromString(name.group(1)))
                        .ifPresent(site -> bytes.merge(site, file.length(), Long::sum));
            }
        }
        return bytes.entrySet().stream()
                .filter(site -> site.getValue() > freeBytes / PARTS)
                .map(Map.Entry::getKey)
                .collect(toSet());
    }
}
