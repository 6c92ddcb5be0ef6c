package dev.decant.cli.verb;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "bucket", description = "Say that a bucket is this cluster's.", footer = """

                Examples:
                  decant bucket claim main
                  decant bucket claim main --relabel""")
public final class BucketVerbs {
    @Command(
            description =
                    "Let this cluster delete in a bucket, after an upgrade, a retirement or a reboot of all machines."
                            + " Never do it in a copy of a cluster that still needs the bucket.")
    void claim(
            @Mixin ChangeSession.Destructive change,
            @Parameters(paramLabel = "BUCKET", description = "Its name in the topology.") String bucket,
            // Takes any bucket for the right one. Off, since an empty mount point looks the same. Turn it on once for a
            // bucket that was emptied or replaced. Not measured; journal 5004.
            @Option(names = "--relabel", description = "Take it although it lacks this site's labels.")
                    boolean relabel) {
        if (change.proceedsTo((relabel ? "label bucket " + bucket + " anew, and " : "")
                + "let this cluster delete in bucket " + bucket + ", also what a cluster on the same disks may need")) {
            change.show(
                    change.client().backups().claimBucket(bucket, relabel).execute(),
                    it -> "This cluster may now delete in bucket " + it.bucket() + ".");
        }
    }
}
