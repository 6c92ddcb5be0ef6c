package dev.decant.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FenceMarkersTest {
    private static final Set<String> SIDE = Set.of("us-east", "us-west");

    @Test
    void aMarkerMeansNothingToTheSitesThatItNames() {
        Map<String, Set<String>> schema = Map.of(FenceMarkers.nameOf(SIDE), SIDE);

        assertThat(FenceMarkers.retiredFor("eu-west", schema)).isEqualTo(SIDE);
        assertThat(FenceMarkers.retiredFor("us-east", schema)).isEmpty();
        assertThat(FenceMarkers.isShared(FenceMarkers.nameOf(SIDE), SIDE, "us-east", List.of("us-west")))
                .isFalse();
    }

    @Test
    void aPlacementIsNoMarkerWhateverItsName() {
        String keyspace = "decant_retired_us_west";

        assertThat(FenceMarkers.retiredFor("us-east", Map.of(keyspace, SIDE))).isEmpty();
        assertThat(FenceMarkers.retiredFor("eu-west", Map.of(keyspace, SIDE))).isEmpty();
        assertThat(FenceMarkers.isShared(keyspace, SIDE, "us-east", List.of("us-west")))
                .isTrue();
    }

    @Test
    void theMarkersOfEarlierReleasesStillCount() {
        Map<String, Set<String>> schema =
                Map.of("decant_retired_us_west", Set.of("us-west"), "decant_catalog_eu_west", Set.of("eu-west"));

        assertThat(FenceMarkers.retiredFor("us-east", schema)).containsExactly("us-west");
    }

    @Test
    void aMarkersNameDependsOnTheSetAloneAndFitsAKeyspace() {
        assertThat(FenceMarkers.nameOf(List.of("b", "a")))
                .isEqualTo(FenceMarkers.nameOf(List.of("a", "b")))
                .isNotEqualTo(FenceMarkers.nameOf(List.of("a")))
                .matches("decant__fence_\\w{1,34}");
    }
}
