package dev.decant.mover.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlacementFormatTest {
    @Test
    void withoutGroupsItHasTheBytesOfFormatTwo() {
        byte[] released = HexFormat.of().parseHex("020101cec2ea03");

        assertThat(Placement.of("cold", released)).isEqualTo(new Placement("cold", true, true));
        assertThat(new Placement("cold", true, true).toBytes()).isEqualTo(released);
    }

    @Test
    void aClosedOneKeepsItsGroups() {
        Placement closed = new Placement("hot", false, false, List.of(7L, 1L << 55)).close();

        assertThat(Placement.of("hot", closed.toBytes()).groups()).containsExactly(7L, 1L << 55);
    }
}
