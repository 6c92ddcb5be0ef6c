package dev.decant.protocol.port;

/** Marks the exceptions that any work must reckon with, because machines fail. */
public interface ExpectedFailure {}
