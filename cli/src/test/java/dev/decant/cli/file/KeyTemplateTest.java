package dev.decant.cli.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cli.terminal.ExitCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyTemplateTest {
    private final Random random = new Random(1);

    @Test
    void anyTextsAndNamesComeBackAsTheyWereWritten() {
        for (int round = 0; round < 2_000; round++) {
            var template = new StringBuilder();
            var key = new StringBuilder();
            List<String> names = new ArrayList<>();
            for (int fields = 1 + random.nextInt(3); fields > 0; fields--) {
                String text = textOf("{}/~é ");
                names.add("f" + textOf("/~é "));
                template.append(text.replace("{", "{{").replace("}", "}}"))
                        .append("{" + names.get(names.size() - 1) + "}");
                key.append(text).append(names.get(names.size() - 1));
            }
            KeyTemplate parsed = KeyTemplate.parse(template.toString());

            assertThat(parsed.columns()).as("%s", template).isEqualTo(names);
            assertThat(parsed.keyOf(names)).isEqualTo(key.toString());
        }
    }

    @Test
    void anyOtherTextNamesAFieldOrIsBadUsage() {
        for (int round = 0; round < 2_000; round++) {
            try {
                assertThat(KeyTemplate.parse(textOf("{}/~a")).fields()).isNotEmpty();
            } catch (ExitCode.Stop refusal) {
                assertThat(refusal.exit()).isEqualTo(ExitCode.USAGE);
            }
        }
    }

    private String textOf(String letters) {
        var text = new StringBuilder();
        random.ints(random.nextInt(6), 0, letters.length()).forEach(at -> text.append(letters.charAt(at)));
        return text.toString();
    }
}
