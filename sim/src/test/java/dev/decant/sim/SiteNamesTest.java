package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.sim.campaign.SafeguardRemover;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A table whose home is {@code any} has none, so no site may have that name. */
class SiteNamesTest {
    @Test
    void noClusterIsFoundedWithASiteNamedAny() {
        assertThatThrownBy(() -> World.small(1, List.of("east", "any")))
                .hasStackTraceContaining("no site may be named any");
    }

    @Test
    void noSiteNamedAnyIsAdded() {
        String told = SafeguardRemover.all().tell("deploy east,any without-last\nadd-site any at east-s1\n", 1, null);

        assertThat(told).endsWith("add-site any at east-s1\n  refused: invalid-site\n");
    }
}
