package dev.decant.cli.file;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;

/**
 * What a file's name says of its content.
 *
 * @param extension in lower case, and before any {@code .gz}. Empty if there is none
 */
record FileName(String extension, boolean isGzip) {
    /** Any other extension, such as a date or {@code .bak}, says nothing. */
    private static final Set<String> OTHER_FORMATS =
            Set.of(("7z arrow avro br bson bz bz2 bzip2 cbor db dbf deflate doc"
                            + " docx duckdb feather h5 htm html ion lz lz4 lzma lzo md msgpack ods orc parq parquet pb pdf pickle"
                            + " pkl pq rar snappy sql sqlite sqlite3 sz tar tbz2 tgz toml txz xls xlsb xlsm xlsx xml xz yaml yml"
                            + " z zip zlib zst zstd age enc gpg pgp")
                    .split(" "));

    static FileName of(Path file) {
        String name = String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT);
        String unpacked = name.replaceFirst("\\.(gz|gzip)$", "");
        int dot = unpacked.lastIndexOf('.');
        return new FileName(dot < 0 ? "" : unpacked.substring(dot + 1), !unpacked.equals(name));
    }

    boolean isCsv() {
        return extension.matches("csv|tsv|psv|tab");
    }

    boolean isOfAnotherFormat() {
        return OTHER_FORMATS.contains(extension);
    }
}
