package dev.decant.lab.bucket;

import dev.decant.bucket.BucketConfig;
import dev.decant.bucket.ConfiguredBuckets;
import dev.decant.store.port.Bucket;
import java.util.Map;
import java.util.TreeMap;

/** A look into a bucket from outside the cluster. Its calls block. */
public record BucketObjects(Bucket bucket) {
    public static BucketObjects of(BucketConfig config) {
        return new BucketObjects(
                ConfiguredBuckets.open(Map.of("it", config), Runnable::run).named("it"));
    }

    /** The bytes of each object with rows that archives have in that site, by its name. */
    public Map<String, Long> archivedIn(String site) {
        Map<String, Long> found = new TreeMap<>();
        for (Bucket.Entry cluster : bucket.list("archive/").join()) {
            String groups = "archive/" + cluster.name() + site + "/";
            bucket.list(groups).join().forEach(group -> collect(groups + group.name() + "rows/", found));
        }
        return found;
    }

    private void collect(String folder, Map<String, Long> into) {
        for (Bucket.Entry entry : bucket.list(folder).join()) {
            if (entry.isFolder()) {
                collect(folder + entry.name(), into);
            } else {
                into.put(folder + entry.name(), entry.bytes());
            }
        }
    }
}
