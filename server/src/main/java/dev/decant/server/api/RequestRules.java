package dev.decant.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.mover.config.Durations;
import dev.decant.mover.config.Placement.Profile;
import dev.decant.operations.tables.TableCommandQueue;
import dev.decant.protocol.rounds.Change;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.json.Json;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The routes' own checks that need no state, for the dry run of a command. Each throws what its route would: a {@code
 * Problem}, a {@code RequestRefused}, or the {@link IllegalArgumentException} of a bad body.
 */
public final class RequestRules {
    private RequestRules() {}

    /** @param text null for a delete */
    public static void write(
            Change.Kind kind,
            String key,
            @Nullable String text,
            @Nullable String ifMatch,
            boolean ifAbsent,
            @Nullable Duration ttl) {
        InputValidation.key(key);
        byte[] bytes = text == null ? new byte[0] : text.getBytes(UTF_8);
        if (text != null) {
            InputValidation.document(bytes, InputValidation.DOCUMENT_BYTES);
        }
        WriteRequest.of(kind, bytes, ifMatch, ifAbsent ? "*" : null, ttl == null ? null : Durations.format(ttl));
    }

    public static void table(int shards, @Nullable String separator) {
        TableCommandQueue.checkShards(shards);
        InputValidation.separator(separator);
    }

    public static void retention(Duration retain) {
        Durations.parse(Durations.format(retain));
    }

    public static void feed(String name, String tablePrefix) {
        FeedRoutes.checkedName(name);
        var unused = new FeedRoutes.Creation(tablePrefix);
    }

    public static void token(
            String name, String role, @Nullable String prefix, Duration expiresIn, @Nullable Integer rate) {
        var unused = new TokenRoutes.Wanted(
                name, constant(role, Role.class), prefix == null ? "" : ApiCall.tableName(prefix), expiresIn, rate);
    }

    public static void placement(
            String name, String ring, String profile, @Nullable List<String> sites, @Nullable String bucket) {
        new PlacementRoutes.Wanted(ring, constant(profile, Profile.class), sites, bucket)
                .named(PlacementRoutes.checkedName(name));
    }

    public static void hold(Duration length) {
        var unused = new BackgroundRoutes.HoldBody(length);
    }

    public static void limits(
            @Nullable Long least, @Nullable Long most, @Nullable Long share, @Nullable Duration finishWithin) {
        var unused = new BackgroundRoutes.LimitsBody(least, most, share, finishWithin);
    }

    private static <T extends Enum<T>> T constant(String name, Class<T> type) {
        return Json.read(Json.write(name), type);
    }
}
