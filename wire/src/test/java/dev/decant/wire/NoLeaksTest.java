package dev.decant.wire;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.wire.leaks.NoLeaks;
import dev.decant.wire.process.NettyLoop;
import io.netty.buffer.ByteBufAllocator;
import java.time.Clock;
import org.junit.jupiter.api.Test;

class NoLeaksTest {
    @Test
    void aBufferThatIsNeverReleasedFailsItsTestsThoughALoopHasStarted() {
        NoLeaks check = new NoLeaks();
        check.beforeAll(null);
        new NettyLoop(Clock.systemUTC()).close();

        ByteBufAllocator.DEFAULT.buffer(1);

        assertThatThrownBy(() -> check.afterAll(null)).hasMessageContaining("NoLeaksTest");
    }
}
