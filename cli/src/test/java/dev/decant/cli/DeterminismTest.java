package dev.decant.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.importer.ImportOption.Predefined.DO_NOT_INCLUDE_TESTS;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.lang.ArchRule;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One seed is one run of the simulator only while the simulated modules take their time, turns and luck from the loop. */
class DeterminismTest {
    private static final JavaClasses SIMULATED = new ClassFileImporter()
            .withImportOption(DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.decant.protocol", "dev.decant.store", "dev.decant.mover", "dev.decant.operations");

    /** Each is a pattern of full signatures, with a class that breaks it to show that it can fail. */
    enum Ban {
        SYSTEM_CLOCK(ReadsTheClock.class, """
                java.lang.System.(nanoTime|currentTimeMillis).*
                | java.time.(\\w+.now|Clock.|InstantSource.).*
                | java.util.(Date|Calendar).*"""),
        THREADS(StartsAThread.class, """
                java.lang.Thread\\..* | java.lang.Object.wait.* | java.util.Timer.* | .*\\.parallel(Stream|Sort)?\\(.*
                | java.util.concurrent.(Executors|ForkJoin|ThreadPool|ScheduledThreadPool|locks).*
                | java.util.concurrent.Completable\\w+.(\\w+Async|orTimeout|completeOnTimeout|delayedExecutor)\\(.*"""),
        UNSEEDED_RANDOMNESS(TossesACoin.class, """
                java.util.(Random|SplittableRandom).<init>\\(\\) | java.util.random.RandomGenerator.(of|getDefault).*
                | java.lang.(Strict)?Math.random.* | java.util.UUID.randomUUID.* | java.util.Collections.shuffle\\([^,]*
                | java.util.concurrent.ThreadLocalRandom.* | java.security.SecureRandom.*"""),
        /** With two or more elements these iterate in another order in each JVM. Bytecode cannot show who iterates. */
        SALTED_ORDER(SaltsASet.class, """
                java.util.Set.of\\(.*[,\\[].* | java.util.Map.of\\(.*,.*,.* | java.util.(Set|Map).(copyOf|ofEntries).*
                | java.util.stream.Collectors.toUnmodifiable(Set|Map).* | java.util.IdentityHashMap.*""");

        private final Class<?> offender;
        private final Pattern signatures;

        Ban(Class<?> offender, String signatures) {
            this.offender = offender;
            this.signatures = Pattern.compile(signatures, Pattern.COMMENTS);
        }

        ArchRule rule() {
            return noClasses().should().accessTargetWhere(describe(name(), this::covers));
        }

        private boolean covers(JavaAccess<?> access) {
            return signatures.matcher(access.getTarget().getFullName()).matches();
        }
    }

    @ParameterizedTest
    @EnumSource
    void simulatedCodeKeepsToTheBan(Ban ban) {
        ban.rule().check(SIMULATED);
    }

    @ParameterizedTest
    @EnumSource
    void theBanCatchesAnOffender(Ban ban) {
        assertThat(ban.rule()
                        .evaluate(new ClassFileImporter().importClasses(ban.offender))
                        .hasViolation())
                .isTrue();
    }

    @Test
    void simulatedCodeNeedsOnlyTheJdkAndDoesNoIoOfItsOwn() {
        classes()
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage(
                        "java..",
                        "dev.decant.protocol..",
                        "dev.decant.store..",
                        "dev.decant.mover..",
                        "dev.decant.operations..")
                .check(SIMULATED);
        noClasses()
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
                .check(SIMULATED);
    }

    static final class ReadsTheClock {
        final LongSupplier byReference = System::nanoTime;
    }

    static final class StartsAThread {
        final Object work = CompletableFuture.supplyAsync(List::of);
    }

    static final class TossesACoin {
        final Object coin = new Random();
    }

    static final class SaltsASet {
        final Object set = Set.of(1, 2);
    }
}
