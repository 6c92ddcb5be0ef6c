package dev.decant.protocol;

import java.time.Duration;
import java.util.List;

/** Who a process is. */
public interface ProcessIdentity {
    String site();

    /** Every site, in the same order in every process. */
    List<String> sites();

    /** Unique in its site, and the same after a restart. */
    String name();

    Duration lease();

    ProtocolLimits limits();
}
