package dev.decant.client;

/** Where a table lives, and in how many shards. */
public record Shape(String placement, int shards) {
    @Override
    public String toString() {
        return placement + "/" + shards;
    }
}
