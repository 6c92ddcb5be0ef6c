package dev.decant.server.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.databind.type.LogicalType;
import dev.decant.mover.config.Durations;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.RecordCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** How records meet JSON: strictly, with durations such as {@code 24h}, and with mistakes told in plain words. */
public final class Json {
    /** Jackson's shared table of field names gives up when many collide in its hash, which a client can arrange. */
    public static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                    .build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .withCoercionConfig(
                    LogicalType.Textual,
                    text -> text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
            .addModule(new SimpleModule()
                    .addSerializer(Instant.class, ToStringSerializer.instance)
                    .addSerializer(Duration.class, new DurationWriter())
                    .addSerializer(Storage.class, new StorageWriter())
                    .addDeserializer(Instant.class, new FromText<>(Instant::parse))
                    .addDeserializer(Duration.class, new FromText<>(Durations::parse)))
            .build();

    private Json() {}

    public static byte[] write(@Nullable Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** @throws IllegalArgumentException with a message for the person who wrote the JSON */
    public static <T> T read(byte[] json, Class<T> type) {
        try {
            return Optional.ofNullable(MAPPER.readValue(json, type))
                    .orElseThrow(() -> new IllegalArgumentException("send one JSON object"));
        } catch (IOException e) {
            throw new IllegalArgumentException(explain(e), e);
        }
    }

    /** For the catalog: the JSON, with the version and the checksum that all its records have. */
    public static byte[] writeStored(Record value) {
        return RecordCodec.out().bytes(write(value)).seal();
    }

    /** Nothing, and an error in the log, unless all of it is understood: an unknown field might be a restriction. */
    public static <T> Optional<T> readStored(byte[] stored, Class<T> type) {
        try {
            return Optional.of(RecordCodec.read(stored, in -> read(in.bytes(), type)));
        } catch (Unavailable unreadable) {
            LoggerFactory.getLogger(Json.class)
                    .error("a stored {} is not used: {}", type.getSimpleName(), unreadable.getMessage());
            return Optional.empty();
        }
    }

    private static @Nullable String explain(IOException failure) {
        if (failure instanceof UnrecognizedPropertyException e) {
            TreeSet<String> known = new TreeSet<>();
            e.getKnownPropertyIds().forEach(id -> known.add(id.toString()));
            return "remove \"%s\": the fields there are %s".formatted(pathOf(e), String.join(", ", known));
        }
        if (failure instanceof ValueInstantiationException e && e.getCause() != null) {
            return e.getCause().getMessage();
        }
        if (failure instanceof MismatchedInputException e) {
            return e.getPath().isEmpty()
                    ? "send one JSON object"
                    : "\"%s\" must be %s".formatted(pathOf(e), describe(e.getTargetType()));
        }
        if (failure instanceof JsonProcessingException e) {
            return "mend the JSON: " + e.getOriginalMessage();
        }
        return "send JSON in UTF-8";
    }

    private static String pathOf(JsonMappingException failure) {
        return failure.getPath().stream()
                .map(step -> step.getFieldName() != null ? step.getFieldName() : String.valueOf(step.getIndex()))
                .collect(Collectors.joining("."));
    }

    private static String describe(Class<?> type) {
        if (type == null) {
            return "of another type";
        } else if (type == Duration.class) {
            return "a number with ms, s, m, h or d, such as \"24h\"";
        } else if (type == String.class) {
            return "a string";
        } else if (type == Boolean.class || type == boolean.class) {
            return "true or false";
        } else if (type.isEnum()) {
            return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
        } else if (type.isPrimitive() || Number.class.isAssignableFrom(type)) {
            return "a whole number";
        }
        return Collection.class.isAssignableFrom(type) ? "an array" : "an object";
    }

    private static final class DurationWriter extends JsonSerializer<Duration> {
        @Override
        public void serialize(Duration value, JsonGenerator json, SerializerProvider provider) throws IOException {
            json.writeString(Durations.format(value));
        }
    }

    /** With its placement's short name, and the ring beside it. */
    private static final class StorageWriter extends JsonSerializer<Storage> {
        record Shown(String id, String placement, String ring, int shards) {}

        @Override
        public void serialize(Storage value, JsonGenerator json, SerializerProvider provider) throws IOException {
            PlacementName name = PlacementName.parse(value.placement());
            provider.defaultSerializeValue(new Shown(value.id(), name.shortName(), name.ring(), value.shards()), json);
        }
    }

    private static final class FromText<T> extends JsonDeserializer<T> {
        private final Function<String, T> parse;

        FromText(Function<String, T> parse) {
            this.parse = parse;
        }

        @Override
        public T deserialize(JsonParser json, DeserializationContext context) throws IOException {
            try {
                return parse.apply(json.getText());
            } catch (IllegalArgumentException e) {
                throw MismatchedInputException.from(json, Duration.class, e.getMessage());
            } catch (DateTimeException e) {
                throw MismatchedInputException.from(json, Instant.class, e.getMessage());
            }
        }
    }
}
