package dev.decant.sim;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.sim.campaign.Seeds;
import dev.decant.sim.campaign.Summary.Failure;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seeds that show the README's known issues, and are expected to fail. A change of the protocol changes what a seed plays, so one
 * that passes proves no fix: pin its bug as a story first.
 */
@Tag("slow")
class OpenSeedsTest {
    @ParameterizedTest
    @ValueSource(
            longs = {
                870000013L,
                2610000155L,
                2610000171L,
                2610000366L,
                3610000024L,
                3610000154L,
                3610000235L,
                3610000489L
            })
    void everyPromiseHolds(long seed) throws Exception {
        List<Failure> failures = SeedsTest.run(new Seeds(seed, seed)).failures();

        assumeTrue(failures.isEmpty(), () -> "expected to fail: " + failures);
    }
}
