package dev.decant.server.api;

import static java.util.Objects.requireNonNullElse;

import dev.decant.mover.config.Placement;
import dev.decant.mover.config.Placement.Profile;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.operations.plan.PlanCommands;
import dev.decant.operations.plan.TableSurvey;
import dev.decant.protocol.port.Capacity.Disk;
import dev.decant.protocol.row.PlacementName;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import dev.decant.store.port.Buckets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Listing placements, and adding and removing them while the cluster runs. */
public record PlacementRoutes(
        PlanCommands plans, Buckets buckets, Function<Placement, CompletableFuture<Placement>> prepare)
        implements RouteGroup {

    record Wanted(
            String ring,
            @Nullable Profile profile,
            @Nullable List<String> sites,
            @Nullable String bucket) {
        Wanted {
            if (ring == null || !ring.matches("[\\w.-]{1,64}")) {
                throw new IllegalArgumentException("give \"ring\": the name of a ring");
            }
            if (sites != null
                    && (sites.isEmpty()
                            || sites.stream()
                                            .filter(Objects::nonNull)
                                            .distinct()
                                            .count()
                                    < sites.size())) {
                throw new IllegalArgumentException(
                        "\"sites\" must name one or more sites, each once; leave it out for every site");
            }
            Profile.requireFits(profile, bucket);
        }

        Placement named(String name) {
            return new Placement(new PlacementName(name, ring).fullName(), profile == Profile.COLD, false)
                    .onlyIn(requireNonNullElse(sites, List.of()))
                    .inBucket(requireNonNullElse(bucket, ""));
        }
    }

    record Shown(
            String name,
            String ring,
            String profile,
            @Nullable String bucket,
            @Nullable List<String> sites,
            String state,
            int tables,
            long bytes,
            @Nullable Long usedBytes,
            @Nullable Long freeBytes) {
        static Shown of(Placement placement, TableSurvey survey) {
            Optional<Disk> disk = Optional.ofNullable(survey.disks().get(placement.name()));
            return new Shown(
                    placement.shortName(),
                    placement.ring(),
                    placement.profile().toString(),
                    placement.isArchive() ? placement.bucket() : null,
                    placement.sites().isEmpty() ? null : placement.sites(),
                    placement.closed() ? "closed" : "ready",
                    survey.tablesIn(placement.name()).size(),
                    survey.bytesIn(placement.name()),
                    disk.map(Disk::usedBytes).orElse(null),
                    disk.map(Disk::freeBytes).orElse(null));
        }
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/placements", Role.READER, this::list);
        routes.put("/v1/placements/{name}", Role.OPERATOR, this::add).actingOnEveryRepeat();
        routes.delete("/v1/placements/{name}", Role.OPERATOR, this::remove).actingOnEveryRepeat();
    }

    /** A closed placement shows only while something lies there. */
    private CompletableFuture<Reply> list(ApiCall call) {
        return plans.surveyor().recent().thenApply(survey -> {
            List<Shown> shown = plans.placements().all().stream()
                    .filter(it -> !it.closed() || survey.storages().containsKey(it.name()))
                    .map(it -> Shown.of(it, survey))
                    .toList();
            return Reply.json(200, Map.of("placements", shown));
        });
    }

    /** Its groups come first, as any process may use the placement once it has heard of it. */
    private CompletableFuture<Reply> add(ApiCall call) {
        String name = checkedName(call.path("name"));
        Placement wanted = call.body(Wanted.class).named(name);
        if (wanted.isArchive()) {
            buckets.requireKnown(wanted.bucket());
        }
        PlacementRegistry placements = plans.placements();
        return placements
                .requireCompatible(wanted)
                .thenCompose(compatible -> prepare.apply(wanted))
                .thenCompose(placements::add)
                .thenCompose(added -> accepted(wanted));
    }

    static String checkedName(String name) {
        if (!name.matches(Placement.NAME)) {
            throw Problem.invalid("invalid-placement", "a placement's name must match " + Placement.NAME);
        }
        return name;
    }

    private CompletableFuture<Reply> remove(ApiCall call) {
        return plans.remove(call.path("name")).thenCompose(this::accepted);
    }

    private CompletableFuture<Reply> accepted(Placement placement) {
        return plans.surveyor().recent().thenApply(survey -> Reply.json(202, Shown.of(placement, survey)));
    }
}
