package dev.decant.client;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A call failed, in one of the two ways that a caller must tell apart. */
public abstract sealed class DecantException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private DecantException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    /** The server said no (a 4xx), and nothing changed. */
    public static final class Refused extends DecantException {
        private static final long serialVersionUID = 1L;

        private final int status;
        private final String code;
        private final transient List<PlanLineProblem> problems;
        private final @Nullable String home;

        Refused(int status, String code, String detail, List<PlanLineProblem> problems, @Nullable String home) {
            super(detail, null);
            this.status = status;
            this.code = code;
            this.problems = problems;
            this.home = home;
        }

        /** Whether every try of a write with one reservation gets this refusal, so that no earlier try can have taken effect. */
        static boolean isRuling(@Nullable String code) {
            return "condition-failed".equals(code)
                    || "not-home".equals(code)
                    || "reservation-overtaken".equals(code)
                    || "document-not-found".equals(code)
                    || "document-too-large".equals(code);
        }

        /** Whether the same write may succeed with a new reservation. */
        static boolean isOfReservation(@Nullable String code) {
            return "reservation-overtaken".equals(code) || "reservation-expired".equals(code);
        }

        public int status() {
            return status;
        }

        /** The stable name of the reason, such as {@code table-not-found}. */
        public String code() {
            return code;
        }

        /** With the code {@code not-home}, the site to which the conditional write must go. */
        public Optional<String> home() {
            return Optional.ofNullable(home);
        }

        /** For a refused plan, what is wrong with which lines. */
        public List<PlanLineProblem> problems() {
            return problems;
        }
    }

    /** No server gave a final answer. The call may yet take effect, and can be sent again. */
    public static final class Unanswered extends DecantException {
        private static final long serialVersionUID = 1L;

        static final String NOT_YET = "not-yet";
        static final String WRITE_PENDING = "write-pending";

        private final boolean mayTakeEffect;
        private final boolean isPending;

        Unanswered(String message, boolean mayTakeEffect, @Nullable Throwable cause) {
            this(message, mayTakeEffect, false, cause);
        }

        Unanswered(String message, boolean mayTakeEffect, boolean isPending, @Nullable Throwable cause) {
            super(message, cause);
            this.mayTakeEffect = mayTakeEffect;
            this.isPending = isPending;
        }

        /**
         * Whether this plain put or delete comes before every write that begins in its site from now on. If not, it is still under way,
         * and can replace a later patch or conditional write.
         */
        public boolean isPending() {
            return isPending;
        }

        /** Whether the site is well, but still lacks the version that a read has asked for. */
        public boolean isNotYet() {
            return getCause() instanceof Refused answer && answer.code().equals(NOT_YET);
        }

        /** Whether a change reached a server, so that it may take effect now, later or never. */
        public boolean mayTakeEffect() {
            return mayTakeEffect;
        }
    }
}
