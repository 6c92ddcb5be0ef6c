package dev.decant.wire.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.EncoderBase;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One JSON object a line, on standard error. Lines are dropped before they may hold up the loop or fill a disk. */
public final class JsonLogs implements AutoCloseable {
    private static final int QUEUED_LINES = 4096;
    private static final int LIKE_WARNINGS_A_SECOND = 20;

    private final LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();

    public JsonLogs(String process, String site) {
        context.reset();
        ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
        console.setContext(context);
        console.setTarget("System.err");
        console.setEncoder(new Lines(process, site));
        console.start();

        AsyncAppender queue = new AsyncAppender();
        queue.setContext(context);
        queue.setQueueSize(QUEUED_LINES);
        queue.setNeverBlock(true);
        queue.addFilter(new RepeatFilter());
        queue.addAppender(console);
        queue.start();

        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(Level.INFO);
        root.addAppender(queue);
    }

    /** Writes what is still queued. */
    @Override
    public void close() {
        context.stop();
    }

    private static final class Lines extends EncoderBase<ILoggingEvent> {
        private final String process;
        private final String site;

        Lines(String process, String site) {
            this.process = process;
            this.site = site;
        }

        @Override
        public byte[] encode(ILoggingEvent event) {
            ObjectNode line = JsonNodeFactory.instance
                    .objectNode()
                    .put("at", event.getInstant().toString())
                    .put("level", event.getLevel().toString().toLowerCase(Locale.ROOT))
                    .put("site", site)
                    .put("process", process)
                    .put("logger", event.getLoggerName())
                    .put("message", event.getFormattedMessage());
            if (event.getKeyValuePairs() != null) {
                event.getKeyValuePairs().forEach(pair -> line.put(pair.key, Objects.toString(pair.value, null)));
            }
            if (event.getThrowableProxy() != null) {
                line.put("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
            }
            return (line + "\n").getBytes(UTF_8);
        }

        @Override
        public byte @Nullable [] headerBytes() {
            return null;
        }

        @Override
        public byte @Nullable [] footerBytes() {
            return null;
        }
    }

    /** When storage is down every request fails alike, and the first few say all there is to say. */
    private static final class RepeatFilter extends Filter<ILoggingEvent> {
        private final Map<String, Integer> thisSecond = new HashMap<>();
        private long second;

        @Override
        public synchronized FilterReply decide(ILoggingEvent event) {
            if (!event.getLevel().isGreaterOrEqual(Level.WARN)) {
                return FilterReply.NEUTRAL;
            }
            if (event.getTimeStamp() / 1000 != second) {
                second = event.getTimeStamp() / 1000;
                thisSecond.clear();
            }
            int seen = thisSecond.merge(String.valueOf(event.getMessage()), 1, Integer::sum);
            return seen > LIKE_WARNINGS_A_SECOND ? FilterReply.DENY : FilterReply.NEUTRAL;
        }
    }
}
