package dev.decant.upgrade.cql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.mover.config.Placement;
import dev.decant.server.json.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class RingsConfigTest {
    private static final String RING =
            "{\"contactPoints\": [\"10.0.0.1:9042\"], \"username\": \"u\", \"password\": \"hunter2\", \"bulk\": {\"port\": 9043, \"secret\": \"s\"}}";

    @Test
    void anEarlierFileIsReadWithoutItsBuilders() {
        RingsConfig config = read("main", "builder");
        assertThat(config.ringNames()).containsExactly("main");
        assertThat(config.configuredPlacements()).containsExactly(new Placement("cold@main", true, false, List.of()));
        assertThat(config.toString()).doesNotContain("hunter2");
    }

    @Test
    void aRingThatIsNotDescribedIsNamed() {
        assertThatThrownBy(() -> read("main", "other")).hasMessageContaining("no ring is named \"other\"");
    }

    private static RingsConfig read(String coldRing, String builderRing) {
        String text = """
                {"site": "east", "catalogRing": "main", "rings": {"main": %s, "builder": %s},
                 "placements": {"cold": {"ring": "%s", "profile": "cold"}, "builder": {"ring": "%s", "profile": "hot"}}}""".formatted(RING, RING, coldRing, builderRing);
        return RingsConfig.of(Json.read(text.getBytes(UTF_8), JsonNode.class));
    }
}
