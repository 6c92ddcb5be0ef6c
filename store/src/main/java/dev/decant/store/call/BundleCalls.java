package dev.decant.store.call;

import dev.decant.store.call.Call.Callee;
import dev.decant.store.format.Tag;
import dev.decant.store.port.Network.Lane;
import java.util.List;

/**
 * Several requests to one node in one call. Each is a whole request with its own head, and gets a whole answer with its own voice, just
 * as if it had come alone and a little later. They are sent from format level 5 on.
 */
public final class BundleCalls {

    /** It goes in the lane of its requests. The answer does not wait long for the slower ones. */
    public static final Call<Bundle, Answers> BUNDLE =
            new Call<>(150, "bundle", Callee.NODE, Lane.STREAM, Bundle.class, Answers.class);

    /** Gives more of a bundle's answers. */
    public static final Call<Rest, Answers> REST =
            new Call<>(151, "rest-of-bundle", Callee.NODE, Lane.STREAM, Rest.class, Answers.class);

    public static final int MOST_REQUESTS = 128;

    private BundleCalls() {}

    public record Bundle(@Tag(1) List<byte[]> requests) {}

    public record Rest(@Tag(1) long ticket) {}

    /** @param ticket 0 if these are the last. Otherwise it belongs to this run of the node */
    public record Answers(
            @Tag(1) List<Answered> answers, @Tag(2) long ticket) {}

    @SuppressWarnings("ArrayRecordComponent") // it is never compared
    public record Answered(@Tag(1) int index, @Tag(2) byte[] answer) {}
}
