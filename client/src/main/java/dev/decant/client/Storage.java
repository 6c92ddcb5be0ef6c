package dev.decant.client;

/** One copy of one table. */
public record Storage(String id, String placement, int shards) {
    public Shape shape() {
        return new Shape(placement, shards);
    }
}
