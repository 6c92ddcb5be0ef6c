package dev.decant.wire.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NettyLoopTest {
    @Test
    void whatAnyTaskTimerOrThreadThrowsIsReportedWithItsStack() throws InterruptedException {
        BlockingQueue<String> heard = new LinkedBlockingQueue<>();
        Thread.UncaughtExceptionHandler before = Thread.getDefaultUncaughtExceptionHandler();
        Duration soon = Duration.ofMillis(10);
        try (NettyLoop loop = new NettyLoop(Clock.systemUTC())) {
            loop.reportBugsTo((event, subject, detail) -> heard.add(event + " " + detail));
            for (Executor way : List.<Executor>of(
                    loop,
                    task -> loop.after(soon, task),
                    task -> loop.within(soon, task),
                    task -> loop.inStep(soon, task),
                    task -> loop.atNext(soon, task),
                    task -> loop.lookBy(loop.nanos(), task),
                    task -> new Thread(task).start())) {
                way.execute(() -> {
                    throw new IllegalStateException("broken");
                });

                assertThat(heard.poll(1, TimeUnit.MINUTES))
                        .startsWith("INVARIANT_BROKEN java.lang.IllegalStateException: broken")
                        .contains("NettyLoopTest.java");
            }
        } finally {
            Thread.setDefaultUncaughtExceptionHandler(before);
        }
    }
}
