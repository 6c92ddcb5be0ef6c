package dev.decant.cli.verb;

import dev.decant.client.Level;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "level", description = "Show or hold the format level, which rises after an upgrade.", footer = """

                Examples:
                  decant level hold --url https://first-upgraded-server:8080
                  decant level show
                  decant level resume""")
public final class LevelVerbs {
    @Command(description = "Show the level, and the processes that its rise waits for.")
    void show(@Mixin CommandSession session) {
        session.show(session.client().level().get().execute(), LevelVerbs::describe);
    }

    @Command(description = "Keep the level where it is, so that a rolling restart can be undone. It needs every site.")
    void hold(@Mixin ChangeSession change) {
        if (change.proceedsTo("hold the format level")) {
            change.show(change.client().level().hold().execute(), LevelVerbs::describe);
        }
    }

    @Command(description = "End the hold. Once the level has risen, the earlier release can never run again.")
    void resume(@Mixin ChangeSession change) {
        if (change.proceedsTo("let the format level rise")) {
            change.show(change.client().level().resume().execute(), LevelVerbs::describe);
        }
    }

    private static String describe(Level.State state) {
        return inWords(state.current(), state.latest(), state.held())
                + state.waitingFor().stream().map(it -> "\nwaiting for " + it).collect(Collectors.joining());
    }

    static String inWords(int current, int latest, boolean isHeld) {
        return "format level " + current + (current < latest ? " of " + latest : "") + (isHeld ? ", held" : "");
    }
}
