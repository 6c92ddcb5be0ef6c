package dev.decant.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MoveTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ["east"]         | true
            ["east", "west"] | false
            ["west"]         | false
            """)
    void aPromotionNeedsEverySiteThatIsNotRetired(String sites, boolean isEverywhere) throws IOException {
        Move move = new ObjectMapper().readValue("""
                {"state": "promoted", "sites": %s, "timeline": [
                  {"step": "copied", "site": "east"}, {"step": "copied", "site": "west"}, {"step": "promoted", "site": "east"}]}
                """.formatted(sites), Move.class);

        assertThat(move.isPromotedEverywhere()).isEqualTo(isEverywhere);
    }

    @ParameterizedTest
    @CsvSource({"false,false,PROMOTED", "true,false,CONSISTENT", "true,true,PROMOTED"})
    void aHeldMoveThatWasReleasedGoesOnByItself(boolean hold, boolean released, Move.State rest) throws IOException {
        String json = "{\"hold\": %s, \"released\": %s}".formatted(hold, released);

        assertThat(new ObjectMapper().readValue(json, Move.class).restingState())
                .isEqualTo(rest);
    }
}
