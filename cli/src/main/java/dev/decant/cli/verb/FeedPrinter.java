package dev.decant.cli.verb;

import dev.decant.cli.terminal.FailureMessages;
import dev.decant.cli.terminal.Terminal;
import dev.decant.client.Feeds;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints a feed's changes, and then acknowledges them. */
final class FeedPrinter {
    private static final int PAGE = 1_000;
    private static final int SEGMENTS_OF_A_BACKLOG = 8;
    private static final Duration WAIT = Duration.ofSeconds(20);

    private final Feeds feeds;
    private final Terminal terminal;
    private final String name;
    private volatile boolean hasAcknowledged;

    FeedPrinter(CommandSession session, String name) {
        this.feeds = session.client().feeds();
        this.terminal = session.terminal();
        this.name = name;
    }

    void read(int segment, int segments, boolean follow) {
        try {
            Feeds.Changes some;
            do {
                some = printPage(segment, segments, follow ? WAIT : Duration.ZERO);
                if (segments == 1 && isBacklog(some)) {
                    readBacklog();
                }
            } while (follow || !some.caughtUp());
        } catch (RuntimeException failure) {
            throw hasAcknowledged ? FailureMessages.afterChanges(failure) : failure;
        }
    }

    private static boolean isBacklog(Feeds.Changes some) {
        return some.changes().size() > PAGE / 2;
    }

    /** Each segment is parsed and printed by a thread of its own. */
    private void readBacklog() {
        CompletableFuture<?>[] readers = IntStream.range(0, SEGMENTS_OF_A_BACKLOG)
                .mapToObj(segment -> CompletableFuture.runAsync(
                        () -> {
                            Feeds.Changes some;
                            do {
                                some = printPage(segment, SEGMENTS_OF_A_BACKLOG, Duration.ZERO);
                            } while (isBacklog(some));
                        },
                        reader -> new Thread(reader, "feed").start()))
                .toArray(CompletableFuture[]::new);
        try {
            CompletableFuture.allOf(readers).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private Feeds.Changes printPage(int segment, int segments, Duration wait) {
        Feeds.Changes some = feeds.changes(name, segment, segments, PAGE, wait).execute();
        if (!some.changes().isEmpty()) {
            terminal.print(some.changes().stream().map(Feeds.Change::toEntry).collect(Collectors.joining("\n")));
            feeds.acknowledge(name, some).execute();
            hasAcknowledged = true;
        }
        return some;
    }
}
