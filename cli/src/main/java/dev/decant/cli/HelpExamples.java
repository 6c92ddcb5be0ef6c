package dev.decant.cli;

import java.util.Arrays;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;

/** Examples are written once, under their noun. Each verb's own help repeats those that show it. */
final class HelpExamples {
    private HelpExamples() {}

    static void handDown(CommandLine root) {
        for (CommandLine noun : root.getSubcommands().values()) {
            List<String> lines = Arrays.stream(
                            noun.getCommandSpec().usageMessage().footer())
                    .flatMap(String::lines)
                    .toList();
            noun.getSubcommands().values().forEach(verb -> handDown(lines, verb.getCommandSpec()));
        }
    }

    private static void handDown(List<String> lines, CommandSpec verb) {
        String[] own = lines.stream()
                .filter(line -> (line + " ").contains(verb.qualifiedName() + " "))
                .toArray(String[]::new);
        if (own.length > 0 && !hasItsOwn(verb)) {
            verb.usageMessage().footerHeading("%nExamples:%n").footer(own);
        }
    }

    private static boolean hasItsOwn(CommandSpec verb) {
        Command declared = verb.userObject().getClass().getAnnotation(Command.class);
        return declared != null && declared.footer().length > 0;
    }
}
