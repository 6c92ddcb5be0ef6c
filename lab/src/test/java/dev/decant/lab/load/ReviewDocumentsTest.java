package dev.decant.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.IntSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReviewDocumentsTest {

    private final byte[] review = ReviewDocuments.document("t", 7, 41);

    @Test
    void mixedSizesRunFromTwoBytesToTheLimitAndAreEachToldApart() throws Exception {
        String table = MixedSizes.PREFIX + "t";
        IntSummaryStatistics sizes = new IntSummaryStatistics();
        for (int key = 0; key < 400; key++) {
            long write = key % 2 == 0 && MixedSizes.startsEmpty(table, key) ? MixedSizes.EMPTY_WRITE : 41;
            byte[] document = ReviewDocuments.document(table, key, write);
            sizes.accept(document.length);
            assertThat(HttpAnswer.JSON.readTree(document).isObject()).isTrue();
            assertThat(ReviewDocuments.identify(table, key, document)).isEqualTo(write);
            assertThat(write == 41 ? ReviewDocuments.identify(table, key + 1, document) : 0)
                    .isZero();
        }
        assertThat(sizes.getMin()).isEqualTo(2);
        assertThat(sizes.getMax()).isEqualTo(1 << 20);
    }

    @Test
    void reviewsAverageAKilobyte() {
        assertThat(LongStream.range(1, 2000)
                        .map(write -> ReviewDocuments.document("reviews", 7, write).length)
                        .average()
                        .orElseThrow())
                .isBetween(950.0, 1100.0);
    }

    @Test
    void anyChangedByteIsNoticed() {
        assertThat(ReviewDocuments.identify("t", 7, review)).isEqualTo(41);
        for (int i = 0; i < review.length; i++) {
            byte[] changed = review.clone();
            changed[i] ^= 1;
            assertThat(ReviewDocuments.identify("t", 7, changed)).isZero();
        }
    }

    @Test
    void anotherKeysOrTablesReviewIsNoticed() {
        assertThat(ReviewDocuments.identifyJson("t", 8, review)).isZero();
        assertThat(ReviewDocuments.identifyJson("u", 7, review)).isZero();
    }

    @Test
    void equalJsonIsEnoughOnlyInsideAListing() throws IOException {
        byte[] reprinted = HttpAnswer.JSON.writeValueAsBytes(HttpAnswer.JSON.readTree(review));
        assertThat(ReviewDocuments.identify("t", 7, reprinted)).isZero();
        assertThat(ReviewDocuments.identifyJson("t", 7, reprinted)).isEqualTo(41);
    }

    @Test
    void aListingKeepsItsDocumentsBytes() {
        String page = "{\"docs\":[{\"doc\":%s,\"key\":\"%s\"}],\"cursor\":null}"
                .formatted(new String(review, UTF_8), ReviewDocuments.key(3));
        Listing listing = Listing.parse(page.getBytes(UTF_8)).orElseThrow();
        assertThat(listing.items().get(0).doc()).isEqualTo(review);
        assertThat(ReviewDocuments.number(listing.items().get(0).key())).isEqualTo(3);
        assertThat(listing.cursor()).isEmpty();
    }
}
