package dev.decant.cli.verb;

import static dev.decant.cli.verb.ChangeSession.refuseIf;
import static java.util.Objects.requireNonNullElse;

import dev.decant.cli.terminal.Columns;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.client.Tokens.Token;
import dev.decant.server.api.RequestRules;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(name = "token", description = "Create, list and revoke tokens.", footer = """

                Examples:
                  decant token create storefront --role reader --prefix reviews: --rate 500 --expires-in 90d > token
                  decant token revoke storefront""")
public final class TokenVerbs {
    private static final String VALID = "valid";

    /** Reads {@code 500} or {@code 500/s}. */
    static final class PerSecond implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            if (!text.matches("[1-9][0-9]{0,8}(/s)?")) {
                throw new TypeConversionException("'" + text + "' is not a number of requests a second, such as 500");
            }
            return Integer.valueOf(text.replace("/s", ""));
        }
    }

    @Command(description = "Create a token, and print it. It cannot be shown again.")
    void create(
            @Parameters(paramLabel = "NAME", description = "Who it is for; the audit record shows this.") String name,
            @Option(
                            names = "--role",
                            paramLabel = "reader|writer|operator",
                            required = true,
                            description = "What it may do.")
                    String role,
            @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only tables whose names start so.")
                    String prefix,
            @Option(names = "--expires-in", paramLabel = "DURATION", description = "At most 366d (default: never).")
                    Duration lifetime,
            @Option(
                            names = "--rate",
                            paramLabel = "N",
                            converter = PerSecond.class,
                            description =
                                    "Requests a second in each site. Each op of a batch counts, or each 4 KiB (default: no limit).")
                    Integer rate,
            @Mixin ChangeSession change) {
        if ("".equals(prefix)) {
            // As from a shell variable that is not set.
            throw ExitCode.USAGE.because("the prefix is empty. For all tables, leave --prefix out");
        }
        var tokens = change.client().tokens();
        change.rehearse(() -> {
            RequestRules.token(name, role, prefix, lifetime, rate);
            refuseIf(
                    tokens.list().execute().stream().anyMatch(it -> isValidAs(name, it)),
                    "there is a token named " + name);
        });
        if (change.proceedsTo("create the " + role + " token " + name + " for " + reach(prefix))) {
            Token token = tokens.create(name, role, prefix, lifetime, rate).execute();
            change.terminal().note("Created token " + token.id() + ". Keep it now: only its hash is stored.");
            change.show(token, Token::token);
        }
    }

    @Command(aliases = "ls", description = "List tokens, without their secrets.")
    void list(@Mixin CommandSession session) {
        session.show(session.client().tokens().list().execute(), TokenVerbs::summary);
    }

    @Command(description = "Revoke a token for good, also in sites that are cut off from this one.")
    int revoke(
            @Parameters(paramLabel = "TOKEN", description = "Its id, or a name, which revokes all that have it.")
                    String which,
            @Mixin ChangeSession.Destructive change) {
        Revocation revocation = new Revocation(change, which);
        String tokens = revocation.find().stream()
                .map(it -> "the %s token %s (%s)".formatted(it.role(), it.name(), it.id()))
                .distinct()
                .collect(Collectors.joining(" and "));
        if (!change.proceedsTo("revoke " + tokens + " for good")) {
            return ExitCode.OK.code();
        }
        Revocation.Result result = revocation.perform();
        change.show(result, Revocation.Result::toString);
        return (result.unreached().isEmpty() ? ExitCode.OK : ExitCode.UNREACHABLE).code();
    }

    static boolean isValidAs(String name, Token token) {
        return token.name().equals(name) && state(token).equals(VALID);
    }

    private static Columns summary(List<Token> tokens) {
        var columns = Columns.headed("ID", "NAME", "ROLE", "REACH", "RATE", "CREATED", "BY", "EXPIRES", "STATE");
        for (Token t : tokens) {
            columns.row(
                    t.id(),
                    t.name(),
                    t.role(),
                    reach(t.prefix()),
                    t.rate() == null ? null : t.rate() + "/s",
                    t.createdAt(),
                    t.createdBy(),
                    requireNonNullElse(t.expiresAt(), "never"),
                    state(t));
        }
        return columns;
    }

    private static String state(Token token) {
        boolean isExpired =
                token.expiresAt() != null && Instant.parse(token.expiresAt()).isBefore(Instant.now());
        return token.revoked() ? "revoked" : isExpired ? "expired" : VALID;
    }

    private static String reach(String prefix) {
        return prefix == null || prefix.isEmpty() ? "all tables" : prefix + "*";
    }
}
