package dev.decant.cli.verb;

import static dev.decant.cli.verb.ChangeSession.refuseIf;

import dev.decant.cli.terminal.Columns;
import dev.decant.client.Feeds;
import dev.decant.server.api.RequestRules;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "feed", description = "Follow the changes of documents, as a search index would.", footer = """
          Examples:
            decant feed create search --table-prefix reviews
            decant feed read search --follow
            decant feed delete search""")
public final class FeedVerbs {
    @Command(description = "Create a feed of the writes from now on, in this site. Harmless to repeat.")
    void create(
            @Parameters(paramLabel = "FEED", description = "The feed's name.") String name,
            @Option(
                            names = "--table-prefix",
                            paramLabel = "PREFIX",
                            defaultValue = "",
                            description = "Only tables whose names begin so (default: all).")
                    String prefix,
            @Mixin ChangeSession change) {
        change.rehearse(() -> {
            RequestRules.feed(name, prefix);
            find(change, name)
                    .map(Feeds.Feed::tablePrefix)
                    .ifPresent(has -> refuseIf(!has.equals(prefix), "feed " + name + " exists, for " + tablesOf(has)));
        });
        if (change.proceedsTo("create feed " + name + " of " + tablesOf(prefix))) {
            change.show(
                    change.client().feeds().create(name, prefix).execute(),
                    feed -> name + " reports the changes of " + tablesOf(prefix) + ".");
        }
    }

    @Command(aliases = "ls", description = "List this site's feeds.")
    void list(@Mixin CommandSession session) {
        session.show(session.client().feeds().list().execute(), all -> {
            var columns = Columns.headed("FEED", "TABLES");
            all.forEach(feed -> columns.row(feed.name(), feed.tablePrefix() + "*"));
            return columns;
        });
    }

    @Command(description = "Print each change as a line of JSON and then acknowledge it, until the feed has caught up.")
    void read(
            @Parameters(paramLabel = "FEED", description = "The feed's name.") String name,
            // Keeps a consumer running. Off, so that a script comes to an end. Turn it on to feed another program. Not
            // measured; journal 1881.
            @Option(
                            names = {"-f", "--follow"},
                            description = "Go on waiting for changes.")
                    boolean follow,
            @Option(
                            names = "--segments",
                            paramLabel = "K",
                            defaultValue = "1",
                            description = "Share the feed among so many readers.")
                    int segments,
            @Option(
                            names = "--segment",
                            paramLabel = "I",
                            defaultValue = "0",
                            description = "Which of them this is, from 0.")
                    int segment,
            @Mixin CommandSession session) {
        new FeedPrinter(session, name).read(segment, segments, follow);
    }

    @Command(description = "Delete a feed, and forget how far it has been read.")
    void delete(
            @Parameters(paramLabel = "FEED", description = "The feed's name.") String name,
            @Mixin ChangeSession.Destructive change) {
        refuseIf(find(change, name).isEmpty(), "this site has no feed " + name + ". See: decant feed list");
        if (change.proceedsTo("delete feed " + name + " with the changes that it has yet to report")) {
            change.client().feeds().delete(name).execute();
            change.show(Map.of("deleted", name), deleted -> "Deleted feed " + name + ".");
        }
    }

    private static Optional<Feeds.Feed> find(CommandSession session, String name) {
        return session.client().feeds().list().execute().stream()
                .filter(it -> it.name().equals(name))
                .findFirst();
    }

    private static String tablesOf(String prefix) {
        return prefix.isEmpty() ? "all tables" : "the tables " + prefix + "*";
    }
}
