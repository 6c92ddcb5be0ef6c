package dev.decant.lab.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One server over plain HTTP, with no retries. Every answer is checked against the OpenAPI file on its way. */
record Api(HttpClient http, OpenApi reference, String url, String token) {
    static final ObjectMapper JSON = new ObjectMapper();

    record Answer(HttpResponse<byte[]> response) {
        int status() {
            return response.statusCode();
        }

        String text() {
            return new String(response.body(), UTF_8);
        }

        String header(String name) {
            return response.headers().firstValue(name).orElse("");
        }

        JsonNode json() {
            return parse(text());
        }

        JsonNode expect(int status) {
            assertThat(status()).as(() -> response.request() + ": " + text()).isEqualTo(status);
            return json();
        }

        void expect(int status, String code) {
            assertThat(expect(status).path("code").asText()).as(this::text).isEqualTo(code);
        }
    }

    static JsonNode parse(String json) {
        try {
            return JSON.readTree(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String doc(String table, String key) {
        return "/v1/tables/" + table + "/docs/" + URLEncoder.encode(key, UTF_8).replace("+", "%20");
    }

    /** Null for none. */
    Api as(String otherToken) {
        return new Api(http, reference, url, otherToken);
    }

    Answer get(String path) {
        return send("GET", path, new byte[0]);
    }

    Answer delete(String path) {
        return send("DELETE", path, new byte[0]);
    }

    /** Single quotes in the body stand for double ones. */
    Answer put(String path, String body) {
        return send("PUT", path, body.replace('\'', '"').getBytes(UTF_8));
    }

    Answer post(String path, String body, String... headers) {
        return send("POST", path, body.replace('\'', '"').getBytes(UTF_8), headers);
    }

    JsonNode batch(List<String> ops) {
        return post("/v1/batch", "{'ops':[" + String.join(",", ops) + "]}")
                .expect(200)
                .get("results");
    }

    /** Follows the cursors of a listing whose path has a query already. */
    List<JsonNode> all(String path, String field) {
        return all(path, field, "");
    }

    List<JsonNode> all(String path, String field, String firstCursor) {
        List<JsonNode> items = new ArrayList<>();
        String cursor = firstCursor;
        while (cursor != null) {
            JsonNode page = get(path + "&cursor=" + cursor).expect(200);
            page.get(field).forEach(items::add);
            cursor = page.get("cursor").textValue();
        }
        return items;
    }

    Answer send(String method, String path, byte[] body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path))
                .timeout(Duration.ofMinutes(2))
                .method(method, BodyPublishers.ofByteArray(body));
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        if (headers.length > 0) {
            request.headers(headers);
        }
        Answer answer = new Answer(
                http.sendAsync(request.build(), BodyHandlers.ofByteArray()).join());
        reference.check(answer);
        return answer;
    }
}
