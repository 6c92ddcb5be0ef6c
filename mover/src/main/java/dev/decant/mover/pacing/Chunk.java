package dev.decant.mover.pacing;

/** A piece of a pass that is done: the hash at which it ended, exclusive, and how much of the source it saw. */
public record Chunk(long end, long rows, long bytes) {}
