package dev.decant.node.integrity;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InventoryTest {
    @TempDir
    private Path disk;

    @TempDir
    private Path run;

    @TempDir
    private Path afterAReboot;

    private Inventory inventory;
    private Path file;

    @BeforeEach
    void listTwoFiles() throws IOException {
        file = disk.resolve("inventory");
        inventory = new Inventory(disk, run);
        inventory.replace(List.of("a", "b"));
    }

    @Test
    void itIsAStoredFormat() throws IOException {
        inventory.remove("a");
        inventory.add(List.of("c"));
        assertThat(file).hasContent("4cde4120 1 +a +b\n59b4a2f7 2 -a\n595c0338 3 +c\n");
        assertThat(new Inventory(disk, run).missing("")).contains(disk.resolve("b"));
    }

    @Test
    void eachChangeIsToldOnceItIsNoted() throws IOException {
        List<Long> sizes = new ArrayList<>();
        inventory.afterEachNote(() -> sizes.add(file.toFile().length()));
        inventory.add(List.of("c"));
        assertThat(sizes).containsExactly(Files.size(file));
    }

    @Test
    void aCommitNeedsAllItsInputsOrAllItsOutputsUntilItHasEnded() throws IOException {
        for (String name : List.of("a", "b", "c", "d")) {
            Files.createFile(disk.resolve(name));
        }
        // Which has the whole list written again.
        Files.delete(file);
        inventory.exchange(List.of("a", "b"), List.of("c", "d"));
        assertThat(file).content().endsWith(" 3 ~a,b>c,d\n");

        Files.delete(disk.resolve("d"));
        assertThat(new Inventory(disk, run).missing("")).isEmpty();
        Files.delete(disk.resolve("a"));
        assertThat(new Inventory(disk, run).missing("")).contains(disk.resolve("d"));
        inventory.add(List.of("c"));
        assertThat(new Inventory(disk, run).missing("")).isEmpty();
    }

    @Test
    void aDiskOfTheLastReleaseLacksNothing(@TempDir Path old) throws IOException {
        Inventory none = new Inventory(old, afterAReboot);
        assertThat(none.isCurrent()).isTrue();
        assertThat(none.missing("")).isEmpty();
        assertThat(old).isEmptyDirectory();
    }

    @Test
    void aChangeThatALossOfPowerToreIsNoDamage() throws IOException {
        int synced = (int) Files.size(file);
        inventory.add(List.of("c", "d"));
        byte[] whole = Files.readAllBytes(file);
        for (int at = synced; at < whole.length - 1; at++) {
            byte[] withAHole = whole.clone();
            Arrays.fill(withAHole, synced, at + 1, (byte) 0);
            for (byte[] torn : List.of(Arrays.copyOf(whole, at), withAHole)) {
                Files.write(file, torn);
                Inventory found = new Inventory(disk, afterAReboot);
                assertThat(found.isCurrent()).isTrue();
                assertThat(found.missing("c")).isEmpty();
            }
        }
    }

    @Test
    void anOlderCopyIsNotCurrent() throws IOException {
        byte[] older = Files.readAllBytes(file);
        inventory.add(List.of("c"));
        Files.write(file, older);
        assertThat(new Inventory(disk, run).isCurrent()).isFalse();
    }

    @Test
    void norIsOneWithASyncedLineChanged() throws IOException {
        inventory.add(List.of("c"));
        inventory.add(List.of("d"));
        Files.writeString(file, Files.readString(file).replace("+c", "-c"));
        assertThat(new Inventory(disk, afterAReboot).isCurrent()).isFalse();
    }

    @Test
    void itDoesNotGrowForEver() throws IOException {
        for (int i = 0; i < 2_100; i++) {
            inventory.add(List.of("c"));
            inventory.remove("c");
        }
        assertThat(Files.readAllLines(file)).hasSizeLessThan(200);
        Inventory found = new Inventory(disk, run);
        assertThat(found.isCurrent()).isTrue();
        assertThat(found.missing("b")).isPresent();
        assertThat(found.missing("c")).isEmpty();
    }
}
