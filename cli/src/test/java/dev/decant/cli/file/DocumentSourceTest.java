package dev.decant.cli.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.decant.cli.file.DocumentSource.Line;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.client.Document;
import dev.decant.client.Op;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.lifecycle.AfterProperty;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In these files ' stands for ". */
class DocumentSourceTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String A = "{'id':'a','t':'Café, 1'}";
    private static final String B = "{'id':'007','t':''}";
    private static final List<Document> BOTH = List.of(document("a", A), document("007", B));

    private final Path dir = Files.createTempDirectory("import");
    private final Path rejected = dir.resolve("rejects");
    private final List<String> notes = new ArrayList<>();

    DocumentSourceTest() throws IOException {}

    @AfterEach
    @AfterProperty
    void deleteFiles() throws IOException {
        PathUtils.deleteDirectory(dir);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                A + "\n" + B + "\n",
                "\ufeff" + A + " \r\n\r\n\ufeff" + B,
                A + "\r" + B + "\r",
                A + B,
                "[" + A + "," + B + "]",
                "[]\n[" + A + "]\n[" + B + "]\n",
                "[\n  {\n    'id': 'a',\n    't': 'Café, 1'\n  },\n  " + B + "\n]\n",
                "{\r\n\t'id': 'a',\r\n\t't': 'Café, 1'\r\n}\r\n" + B
            })
    void jsonGivesTheSameHoweverItIsSaved(String text) throws IOException {
        assertThat(read("in.json", bytes(text), "id")).isEqualTo(BOTH);
        assertThat(read("in", gzip(bytes(text)), "/id")).isEqualTo(BOTH);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,t\na,'Café, 1'\n007,\n",
                "\ufeff'id','t'\r\n'a','Café, 1'\r\n,\r\n\r\n'007',''",
                "'id', 't'\na, 'Café, 1'\n007, \n",
                "id; t\na; Café, 1\n007; \n",
                "id;t\ra;Café, 1\r007;\r",
                "id\tt\na\tCafé, 1\n007\t\n",
                "\nid, t,\na,'Café, 1',\n007,,\n"
            })
    void soDoesCsv(String text) throws IOException {
        assertThat(read("in.csv", bytes(text), "id")).isEqualTo(BOTH);
        assertThat(read("IN.TSV.GZ", gzip(bytes(text)), "id")).isEqualTo(BOTH);
    }

    @ParameterizedTest
    @ValueSource(strings = {"out", "out.json", "out.jsonl.gz", "out.csv", "out.zip"})
    void anEarlierReleasesExportIsJsonLinesWhateverItsName(String name) throws IOException {
        String doc = "{'n':1.100000000000000000001,'n':2,'\\ud800':' \\' '}";
        String line = "{'key':'\\uD83C\\uDF77','version':'" + "0a".repeat(16) + "','doc':" + doc + "}\n";

        assertThat(read(name, bytes(line), null)).containsExactly(document("🍷", doc));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id        | {'id': 7}
            /_id/$oid | {'_id':{'$oid':'7'}}
            _id       | {'_id':{'$numberLong':'7'}}
            /a/1/b~1c | {'a':[{'b/c':6},{'b/c':7}]}
            번호      | {'\\ubc88\\ue638':6, '\\ubc88\\ud638' : 7}
            /🍷/0     | {'\\uD83C\\uDF77':[7]}
            a/~é      | {'a/~\\u00e9':7}
            """)
    void aKeyIsAFieldOrAPointer(String key, String json) throws IOException {
        assertThat(read("in", bytes(json), key)).containsExactly(document("7", json));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id | {                                    | does not end
            id | {'id':1,'a':                         | does not end
            id | {'id':1,'a':'cut                     | does not end
            id | {'id':1,}                            | is not JSON: Unexpected character
            id | {'id':1,'a':{}},'b':2}               | there is more after
            id | {'id':1,'a':'\\u00İİ'}               | is not JSON
            id | [{'id':1}]                           | is not a JSON object
            id | 12                                   | is not a JSON object
            id | total: 2                             | is not a JSON object
            id | {'id':1.5}                           | a string or a whole number
            id | {'id':{'a':1}}                       | a pointer
            id | {'id':1,'id':2}                      | has "id" twice
            id | {'ID':1}                             | but has "ID"
            id | {'id':''}                            | 1 to 1,024 bytes
            id | {'id':'\\ud800'}                     | 1 to 1,024 bytes
               | {'key':'k','doc':3}                  | --key
               | {'key':'k','title':'Jug','doc':{}}   | has "title" beside
               | {'key':'k','version':'2.1','doc':{}} | has "version" beside
            """)
    void aBadRecordIsNamedAndCanBeSetAside(String key, String bad, String cause) throws IOException {
        String good = key == null ? "{'key':'k','doc':{}}" : A;
        byte[] file = bytes(good + "\r\n\r\n" + bad + "\r\n" + good + "\r\n" + good);

        assertThatThrownBy(() -> read("in", file, key))
                .hasMessageStartingWith("line 3 ")
                .hasMessageContaining(cause);
        assertThat(readPastRejects("in", file, key)).hasSize(3);
        assertThat(rejected).hasBinaryContent(bytes(bad + "\n"));
        assertThat(notes).singleElement().asString().contains("line 3 ", cause);
    }

    @Test
    void noObjectInsideABadRecordPassesForADocument() throws IOException {
        String bad = "{\n  'id': oops,\n  'parts': [\n    {'id': 'part'}\n  ]\n}\n";

        assertThat(readPastRejects("in", bytes(A + "\n" + bad + B), "id")).isEqualTo(BOTH);
        assertThat(rejected).hasBinaryContent(bytes(bad));
        for (String unclear : List.of(bad.replace(" ", "") + B, "[" + bad + "," + B + "]")) {
            assertThatThrownBy(() -> readPastRejects("in", bytes(unclear), "id"))
                    .hasMessageContainingAll("line 1 ", "oops");
        }
    }

    @Test
    void badRowsKeepTheirBytesAndTheirHeader() throws IOException {
        String bad = "b,Café\nc,Cup, blue\nd\ne,'x'y\nid,t\n".replace('\'', '"');
        byte[] file = ("id,t\na,\"two\nlines\"\n" + bad + "f,5\" disk\n").getBytes(ISO_8859_1);

        assertThat(readPastRejects("in.csv", file, "id"))
                .extracting(Document::key)
                .containsExactly("a", "f");
        assertThat(rejected).hasBinaryContent(("id,t\n" + bad).getBytes(ISO_8859_1));
        assertThat(String.join("\n", notes))
                .contains(
                        "line 4 is not UTF-8",
                        "line 5 has 3 values",
                        "line 6 has 1 value",
                        "line 7 has a quote",
                        "line 8 repeats");
    }

    @Test
    void aFileThatCannotBeReadOnSaysWhy() throws IOException {
        byte[] packed = gzip(bytes(A));
        assertStops("in.gz", Arrays.copyOf(packed, packed.length - 9), "cut short");
        assertStops("in.gz", Arrays.copyOf(packed, packed.length + 9), "cannot be read");
        assertStops("in", bytes("[" + A + ","), "cut short");
        assertStops("in", bytes("[" + A), "cut short");
        assertStops("in", bytes("[" + A + B + "]"), "lacks a comma");
        assertStops("in", A.getBytes(UTF_16), "UTF-16");
        assertStops("in", bytes("{'id':'" + "x".repeat(33 << 20)), "over 32 MiB");
        assertStops("in.xlsx", bytes("PK"), "cannot read .xlsx");
        assertStops("in.csv", bytes("Report\nid,t\n"), "with the column \"id\", but has \"Report\"");
        assertStops("in.csv", bytes("id,t,t\n"), "\"t\" twice");
        assertStops("in.csv", bytes("id,t\na,'open\nb,c\n"), "line 2 has a quote");
        assertStops("in.csv", bytes("id,t\na,'open\nb,'c'\n"), "line 2 has a quote");
    }

    @Test
    void noPieceOfAFileThatIsNotTextIsImported() throws IOException {
        assertStops("in", A.getBytes(UTF_16LE), "not text");
        assertStops("in.csv", "id,t\n".getBytes(UTF_16LE), "not text");
        assertStops("in", bytes("PK\3\4in.jsonl" + A + "\n" + B), "not text");
        assertStops("in.gz", gzip(gzip(bytes(A))), "not text");
    }

    @Test
    void twoValuesOwnQuotesSwallowNoRowsBetweenTabs() throws IOException {
        assertThatThrownBy(() -> read("in.tsv", bytes("id\tt\na\t'Tis\nb\tplain\nc\t5'\n"), "id"))
                .hasMessageStartingWith("line 2 has a quote");
        assertThat(read("in.tsv", bytes("id\tt\na\t'two\nlines'\n"), "id")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"|", "\t", ";", ","})
    void twoValuesOwnQuotesSwallowNoRowsUnderAnySeparator(String separator) throws IOException {
        for (String gap : List.of("", "\n")) {
            String rows = ("1|'Best ever|one\n" + gap + "2|Fine|two\n3|Screen 24'|three\n").replace("|", separator);
            assertThatThrownBy(() -> read("in.csv", bytes("id|t|u\n".replace("|", separator) + rows), "id"))
                    .hasMessageStartingWith("line 2 has a quote");

            for (String quoting : List.of("'id'|t|u\n", "id|t|u\n0|'a|b'|c\n")) {
                byte[] file = bytes(quoting.replace("|", separator) + rows);
                if (",;".contains(separator)) {
                    assertThat(read("in.csv", file, "id"))
                            .extracting(Document::key)
                            .endsWith("1");
                } else {
                    assertThatThrownBy(() -> read("in.csv", file, "id")).hasMessageContaining("has a quote");
                }
            }
        }
    }

    @Test
    void norDoTheySwallowARowThatIsShort() {
        assertThatThrownBy(() -> read("in.csv", bytes("id|t|u\n1|'Tis|one\n2|short\n3|5'|three\n"), "id"))
                .hasMessageStartingWith("line 2 has a quote");
    }

    @Test
    void aTabAtTheEdgeOfAHeaderGetsIntoNoKey() throws IOException {
        assertThat(read("in.tsv", bytes("id\t\na\t\n"), "id")).containsExactly(document("a", "{'id':'a'}"));
        assertThatThrownBy(() -> read("in.tsv", bytes("\tid\n0\ta\n"), "id")).hasMessageContaining("column 1");
    }

    @Property(seed = "1", tries = 100)
    void noRecordComesFromAGzipWithAFlippedBit(
            @ForAll @IntRange(min = 50, max = 2000) int at, @ForAll @IntRange(max = 7) int bit) throws IOException {
        byte[] packed = gzip(bytes(IntStream.range(0, 20_000)
                .mapToObj(id -> "{'id':" + id * 7919 + "}\n")
                .collect(joining())));
        packed[at] ^= (byte) (1 << bit);
        Path file = Files.write(dir.resolve("in.gz"), packed);

        int count = 0;
        try (var source = DocumentSource.open(file, null, "id", null)) {
            for (Line line = source.next(); line != null; line = source.next()) {
                assertThat(line.document().key()).isEqualTo(String.valueOf(count++ * 7919));
            }
            assertThat(count).isEqualTo(20_000);
        } catch (ExitCode.Stop stop) {
            assertThat(stop).hasMessageContaining("gzip");
            assertThat(count).isZero();
        }
    }

    @Test
    void aGzipFromAPipeIsCheckedFirstToo() throws Exception {
        Path pipe = dir.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        byte[] packed = gzip(bytes((A + "\n").repeat(10_000)));
        var copy =
                new ProcessBuilder("cp", Files.write(dir.resolve("in"), packed).toString(), pipe.toString());

        Process writer = copy.start();
        assertThat(InputFile.read(pipe)).hasLineCount(10_000);
        assertThat(writer.waitFor()).isZero();

        packed[packed.length - 8] ^= 1;
        Files.write(dir.resolve("in"), packed);
        writer = copy.start();
        assertThatThrownBy(() -> DocumentSource.open(pipe, null, "id", null).close())
                .hasMessageContaining("gzip");
        assertThat(writer.waitFor()).isZero();
    }

    @Test
    void aDocumentMayHaveAllThatAServerTakesAndNoMore() throws IOException {
        String line = "{'key': '%s', 'doc': {'a': '%s'}}";
        String most = "x".repeat((1 << 20) - 8);
        String deep = "{'id':1,'a':" + "[".repeat(500_000) + "]".repeat(500_000) + "}";

        assertThat(read("in", bytes(line.formatted("é".repeat(512), most)), null))
                .hasSize(1);
        assertThat(read("in", bytes(deep), "id")).hasSize(1);
        for (String bad : List.of(line.formatted("é".repeat(513), ""), line.formatted("k", most + "x"))) {
            assertThatThrownBy(() -> read("in", bytes(bad), null)).hasMessageStartingWith("line 1 ");
            assertThatThrownBy(() -> read("in", bytes(bad), "key")).hasMessageStartingWith("line 1 ");
        }
    }

    @Property(seed = "1", tries = 200)
    void anyTextComesThroughEveryFormat(
            @ForAll @Size(max = 8)
                    List<@Chars({'a', 'u', 'd', ' ', ',', ';', '"', '\\', '\n', '\r', '\t', '#', '}', 'é'}) String>
                            values)
            throws IOException {
        List<Map<String, String>> objects =
                values.stream().map(it -> Map.of("id", "k", "t", it)).toList();
        String csv = values.stream()
                .map(it -> '"' + it.replace("\"", "\"\"") + "\",k\n")
                .collect(joining("", "t,id\n", ""));
        byte[] pretty = JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(objects);

        for (List<Document> read : List.of(read("in.csv", csv.getBytes(UTF_8), "id"), read("in", pretty, "id"))) {
            assertThat(JSON.readTree(read.stream().map(Document::json).collect(joining(",", "[", "]"))))
                    .isEqualTo(JSON.valueToTree(objects));
        }
    }

    @Property(seed = "1", tries = 2000)
    void oneWrongByteGivesWholeDocumentsOrAMessage(
            @ForAll @IntRange(max = 45) int at, @ForAll byte damage, @ForAll boolean isArray) throws IOException {
        byte[] file = bytes(isArray ? "[" + A + ",\n" + B + "]" : A + "\n" + B + "\n" + A);
        file[at] = damage;
        try {
            for (Document read : read("in", file, "id")) {
                assertThat(JSON.readTree(Op.put("t", read.key(), read.json()).json())
                                .get("id")
                                .asText())
                        .isEqualTo(read.key());
            }
        } catch (ExitCode.Stop stop) {
            assertThat(stop).hasMessageStartingWith("line ");
        }
    }

    @Test
    void repeatedKeysAreCountedAsFarAsThereIsRoom() {
        var keys = new RepeatedKeys(4096);
        for (int line = 0; line < 8000; line++) {
            keys.add(new Line(line + 1, document("k" + line % 4000, "{}")));
        }

        assertThat(keys.repeats()).isEqualTo(3072);
        assertThat(String.join(" ", keys.notes(false))).contains("\"k0\" on line 4001", "first 3,072 keys");
    }

    @Test
    void anExportedDocumentOverTheLimitIsRejectedAndCanBeImportedFromTheRejects() throws IOException {
        String large = "{'t':'" + "x".repeat(1 << 20) + "'}";
        String entry = "{'key':'%s','version':'" + "0".repeat(32) + "','doc':%s}";
        byte[] export = bytes(entry.formatted("large", large) + "\n" + entry.formatted("small", "{}"));

        assertThat(readPastRejects("t.jsonl", export, null))
                .extracting(Document::key)
                .containsExactly("small");
        assertThat(read("again.jsonl", Files.readAllBytes(rejected), null)).containsExactly(document("large", large));
    }

    @Test
    void anEmptyCsvFileIsRefusedAndAnEmptyExportIsNot() throws IOException {
        assertStops("empty.csv", new byte[0], "the file is empty");
        assertThatThrownBy(() -> read("empty.csv", new byte[0], null)).hasMessageContaining("the file is empty");
        assertThat(read("empty.jsonl", new byte[0], null)).isEmpty();
    }

    @Test
    void aTemplateBuildsKeysFromSeveralFields() throws IOException {
        String nested = "{'product':'p 7','at':{'$numberLong':'17'},'by':{'id':5}}";

        assertThat(read("a.jsonl", bytes(nested), "{product}/{at}/{{{/by/id}}}"))
                .containsExactly(document("p 7/17/{5}", nested));
        assertThat(read("a.csv", bytes("time;a,b;product\n1;x;p"), "r:{product}/{time}"))
                .containsExactly(document("r:p/1", "{'time':'1','a,b':'x','product':'p'}"));
        assertThatThrownBy(() -> read("a.csv", bytes("product,time\np,"), "{product}/{time}"))
                .hasMessage("line 2 has nothing in \"time\" for its key");
        assertThatThrownBy(() -> read("a.csv", bytes("product,when\np,1"), "{product}/{time}"))
                .hasMessageContaining("the columns \"product\", \"time\", but has");
        for (String wrong : List.of("{product", "{}", "{a}}", "{{a}}", "{a{b}}")) {
            assertThatThrownBy(() -> read("a.jsonl", bytes(nested), wrong)).hasMessageStartingWith("--key");
        }
    }

    private void assertStops(String name, byte[] content, String cause) {
        assertThatThrownBy(() -> readPastRejects(name, content, "id")).hasMessageContaining(cause);
    }

    private List<Document> readPastRejects(String name, byte[] content, String key) throws IOException {
        try (var rejects = new Rejects(rejected, dir.resolve(name), false, notes::add)) {
            List<Document> read = read(name, content, key, rejects);
            assertThat(rejects.finish()).isEqualTo(notes.size());
            return read;
        }
    }

    private List<Document> read(String name, byte[] content, String key) throws IOException {
        return read(name, content, key, null);
    }

    private List<Document> read(String name, byte[] content, String key, Rejects rejects) throws IOException {
        List<Document> read = new ArrayList<>();
        try (var source = DocumentSource.open(Files.write(dir.resolve(name), content), null, key, rejects)) {
            for (Line line = source.next(); line != null; line = source.next()) {
                read.add(line.document());
            }
        }
        return read;
    }

    private static Document document(String key, String json) {
        return new Document(key, null, json.replace('\'', '"'));
    }

    private static byte[] bytes(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }

    /** In two members, as where files were joined. */
    private static byte[] gzip(byte[] bytes) throws IOException {
        var packed = new ByteArrayOutputStream();
        for (byte[] part : List.of(Arrays.copyOf(bytes, 5), Arrays.copyOfRange(bytes, 5, bytes.length))) {
            try (var member = new GZIPOutputStream(packed)) {
                member.write(part);
            }
        }
        return packed.toByteArray();
    }
}
