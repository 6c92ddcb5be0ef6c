package dev.decant.node.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.cassandra.hints.HintsService;
import org.apache.cassandra.utils.FBUtilities;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HintFolderTest {
    private static final UUID NEIGHBOUR = UUID.randomUUID();
    private static final UUID FAR = UUID.randomUUID();
    private static final UUID ALSO_FAR = UUID.randomUUID();
    private static final Map<UUID, String> SITES = Map.of(NEIGHBOUR, "east", FAR, "west", ALSO_FAR, "west");

    @TempDir
    Path folder;

    @Test
    void aSiteHasNoRoomOnceTheHintsOfItsNodesTakeASixteenthOfWhatIsFree() throws Exception {
        write(NEIGHBOUR, 1, 900);
        write(FAR, 1, 400);
        write(FAR, 2, 400);
        write(UUID.randomUUID(), 1, 5_000);
        assertThat(sitesWithoutRoom(16_000)).isEmpty();

        write(ALSO_FAR, 1, 400);
        assertThat(sitesWithoutRoom(16_000)).containsExactly("west");
        assertThat(sitesWithoutRoom(8_000)).containsExactlyInAnyOrder("east", "west");
    }

    private Set<String> sitesWithoutRoom(long freeBytes) {
        return HintFolder.sitesWithoutRoom(folder.toFile(), freeBytes, id -> Optional.ofNullable(SITES.get(id)));
    }

    /** Under the name that Cassandra gives it. */
    private void write(UUID host, long time, int bytes) throws IOException, ReflectiveOperationException {
        Class<?> type = FBUtilities.classForName(HintsService.class.getPackageName() + ".HintsDescriptor", "hints");
        Constructor<?> descriptor = type.getDeclaredConstructor(UUID.class, long.class);
        Method fileName = type.getDeclaredMethod("fileName");
        descriptor.setAccessible(true);
        fileName.setAccessible(true);
        Files.write(folder.resolve((String) fileName.invoke(descriptor.newInstance(host, time))), new byte[bytes]);
    }
}
