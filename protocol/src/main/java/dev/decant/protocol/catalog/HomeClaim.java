package dev.decant.protocol.catalog;

/**
 * "This site should decide the table's conditions." Of all claims of a table, the greatest holds.
 *
 * @param number 0 for the home that the table was created with, and then one more than the greatest that its writer knew
 * @param site empty only in claim 0 of a table in which every site decides for itself
 */
public record HomeClaim(int number, String site) implements Comparable<HomeClaim> {
    public HomeClaim next(String other) {
        return new HomeClaim(number + 1, other);
    }

    @Override
    public int compareTo(HomeClaim other) {
        return number != other.number ? Integer.compare(number, other.number) : site.compareTo(other.site);
    }
}
