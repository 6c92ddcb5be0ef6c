package dev.decant.store.replica;

import dev.decant.store.port.StoreLimits;

/** With these a few rows take every path that many do. */
record TinyLimits(long logBytes) implements StoreLimits {
    @Override
    public int pageBytes() {
        return 300;
    }

    @Override
    public int keysAtOnce() {
        return 3;
    }

    @Override
    public int apartBytes() {
        return 60;
    }

    @Override
    public int leastFileBytes() {
        return 150;
    }
}
