package dev.decant.server.api;

import dev.decant.operations.backup.BackupCommands;
import dev.decant.server.access.Role;
import dev.decant.server.http.Reply;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import dev.decant.store.catalog.OwnBuckets;
import org.jspecify.annotations.Nullable;

/** An operator's word that a bucket is this cluster's. */
public record BucketRoutes(OwnBuckets buckets, BackupCommands backups) implements RouteGroup {
    record Wanted(@Nullable Boolean relabel) {}

    record Claimed(String bucket) {}

    @Override
    public void addTo(Routes routes) {
        routes.post("/v1/buckets/{bucket}/claim", Role.OPERATOR, call -> {
                    String name = call.path("bucket");
                    return buckets.claim(name, Boolean.TRUE.equals(call.body(Wanted.class).relabel))
                            .thenCompose(claimed -> backups.claimAllIn(name))
                            .thenApply(claimed -> Reply.json(200, new Claimed(name)));
                })
                .actingOnEveryRepeat();
    }
}
