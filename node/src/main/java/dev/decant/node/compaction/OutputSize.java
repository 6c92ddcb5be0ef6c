package dev.decant.node.compaction;

/**
 * How much more a compaction will write. Inputs that overlap may hold the same keys, and then their merge needs far less
 * room than they take, just when room is short. Only merging them tells, so their first rows are taken for a sample.
 */
final class OutputSize {
    /** Of the inputs. Hashes are uniform, so the rest is much like it. */
    private static final double SAMPLE = 1.0 / 16;

    private final boolean inputsOverlap;
    private long inputBytes;
    private long mostDiskBytes;
    private long readBefore;
    private long writtenBefore;
    private long read;
    private long written;

    OutputSize(boolean inputsOverlap) {
        this.inputsOverlap = inputsOverlap;
    }

    void plan(long bytes, double compression) {
        inputBytes += bytes;
        mostDiskBytes += (long) (bytes * compression);
    }

    void nextOutput() {
        readBefore = read;
        writtenBefore = written;
    }

    /** Both count from the start of this output: bytes read before compression, and written after. */
    void advance(long bytesRead, long diskBytesWritten) {
        read = readBefore + bytesRead;
        written = writtenBefore + diskBytesWritten;
    }

    /** 0 while the sample is being taken. */
    long remaining() {
        long most = mostDiskBytes - written;
        if (!inputsOverlap) {
            return most;
        }
        return read <= SAMPLE * inputBytes ? 0 : Math.min(most, (long) ((double) written / read * (inputBytes - read)));
    }
}
