package dev.decant.server;

import java.time.Clock;

/**
 * What a process takes from its machine, for those who embed one.
 *
 * @param beforeBulkCall runs before each call to a storage node's bulk port, and fails it by throwing
 */
public record ProcessEnvironment(Clock wall, Runnable beforeBulkCall) {
    public static final ProcessEnvironment REAL = new ProcessEnvironment(Clock.systemUTC(), () -> {});
}
