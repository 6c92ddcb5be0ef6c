package dev.decant.lab.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.decant.client.DecantClient;
import dev.decant.client.DecantException;
import dev.decant.client.Document;
import java.net.URI;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Vector;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;

/**
 * Decant for YCSB: {@code -db dev.decant.lab.bench.YcsbBinding -p decant.urls=URL,URL}, with the token in {@code
 * DECANT_TOKEN}. The table must exist. A record is one document.
 *
 * <p>Decant replaces whole documents, so an update reads first unless {@code writeallfields=true}. Keys are kept in the
 * order of their hashes, so there are no range scans.
 */
public final class YcsbBinding extends DB {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final TypeReference<Map<String, String>> FIELDS = new TypeReference<>() {};

    private interface Operation {
        Status run() throws JsonProcessingException;
    }

    @SuppressWarnings("NullAway.Init") // YCSB calls init() first
    private DecantClient client;

    @Override
    public void init() throws DBException {
        String urls = getProperties().getProperty("decant.urls");
        String token = System.getenv("DECANT_TOKEN");
        if (urls == null || token == null) {
            throw new DBException("set the property decant.urls and the variable DECANT_TOKEN");
        }
        client = DecantClient.builder()
                .servers(Arrays.stream(urls.split(",")).map(URI::create).toList())
                .token(token)
                .attempts(1)
                .build();
    }

    @Override
    public Status read(String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
        return attempt(() -> {
            Optional<Document> found = client.documents(table).get(key).execute();
            if (found.isEmpty()) {
                return Status.NOT_FOUND;
            }
            StringByteIterator.putAllAsByteIterators(
                    result, JSON.readValue(found.get().json(), FIELDS));
            result.keySet().removeIf(field -> fields != null && !fields.contains(field));
            return Status.OK;
        });
    }

    @Override
    public Status insert(String table, String key, Map<String, ByteIterator> values) {
        return attempt(() -> {
            String document = JSON.writeValueAsString(StringByteIterator.getStringMap(values));
            client.documents(table).put(key, document).execute();
            return Status.OK;
        });
    }

    @Override
    public Status update(String table, String key, Map<String, ByteIterator> values) {
        Map<String, ByteIterator> record = new HashMap<>();
        boolean whole = Boolean.parseBoolean(getProperties().getProperty("writeallfields"));
        Status read = whole ? Status.OK : read(table, key, null, record);
        record.putAll(values);
        return read.isOk() ? insert(table, key, record) : read;
    }

    @Override
    public Status delete(String table, String key) {
        return attempt(() -> {
            client.documents(table).delete(key).execute();
            return Status.OK;
        });
    }

    @Override
    @SuppressWarnings("NonApiType") // YCSB's signature
    public Status scan(
            String table, String from, int count, Set<String> fields, Vector<HashMap<String, ByteIterator>> result) {
        return Status.NOT_IMPLEMENTED;
    }

    private static Status attempt(Operation operation) {
        try {
            return operation.run();
        } catch (DecantException | JsonProcessingException e) {
            System.err.println(e.getMessage());
            return Status.ERROR;
        }
    }
}
