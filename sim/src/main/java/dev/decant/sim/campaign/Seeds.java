package dev.decant.sim.campaign;

/** From {@code first} to {@code last}, both included. */
public record Seeds(long first, long last) {
    public Seeds {
        if (first > last) {
            throw new IllegalArgumentException("no seeds from " + first + " to " + last);
        }
    }

    /** Takes {@code 7} or {@code 1..1000}. */
    public static Seeds parse(String text) {
        String[] ends = text.split("\\.\\.", 2);
        return new Seeds(Long.parseLong(ends[0]), Long.parseLong(ends[ends.length - 1]));
    }

    public long count() {
        return last - first + 1;
    }

    @Override
    public String toString() {
        return first == last ? "" + first : first + ".." + last;
    }
}
