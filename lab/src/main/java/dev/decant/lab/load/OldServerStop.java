package dev.decant.lab.load;

import io.vertx.core.Future;
import io.vertx.core.http.HttpClosedException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.channels.ClosedChannelException;

/**
 * A server of 555dafc or earlier resets the connections that it has not accepted when its port closes. This tells that
 * known defect from every other failure, among the requests that one pool sends to such a server between its SIGTERM and
 * its exit. It changes only the reason under which a failure is counted.
 */
public final class OldServerStop {
    public static final String REASON = OldServerReset.class.getSimpleName();

    private static final class OldServerReset extends IOException {
        private static final long serialVersionUID = 1;
    }

    private int inFlight;
    private int mostInFlight;
    private int resets;

    /** The port closes once, so it can reset no more requests than were in flight at one instant. */
    <T> Future<T> watch(Future<T> headOfAnswer) {
        mostInFlight = Math.max(mostInFlight, ++inFlight);
        return headOfAnswer.andThen(ended -> inFlight--).recover(why -> {
            if (!isReset(why) || resets >= mostInFlight) {
                return Future.failedFuture(why);
            }
            resets++;
            return Future.failedFuture(new OldServerReset());
        });
    }

    private static boolean isReset(Throwable why) {
        return why instanceof SocketException
                || why instanceof HttpClosedException
                || why instanceof ClosedChannelException
                || (why instanceof IOException
                        && String.valueOf(why.getMessage()).matches("Broken pipe|Connection reset.*"));
    }
}
