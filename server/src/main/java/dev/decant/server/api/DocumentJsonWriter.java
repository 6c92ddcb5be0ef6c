package dev.decant.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.rounds.SavedCell;
import dev.decant.protocol.row.Row;
import dev.decant.server.json.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** JSON around stored documents, which were checked when they came in and go out as they are. */
final class DocumentJsonWriter {
    private ByteBuf bytes = Unpooled.buffer(64);

    DocumentJsonWriter add(String syntax) {
        bytes.writeCharSequence(syntax, US_ASCII);
        return this;
    }

    /** A string, or null. */
    DocumentJsonWriter addText(@Nullable String text) {
        bytes.writeBytes(Json.write(text));
        return this;
    }

    DocumentJsonWriter addVersion(String version) {
        return add("\"version\":\"").add(version).add("\"");
    }

    DocumentJsonWriter addVersionAndDocument(Row row) {
        return addVersionAndDocument(row, row.document());
    }

    DocumentJsonWriter addVersionAndDocument(Row row, ByteBuffer document) {
        addVersion(row.shownVersion().toString()).add(",\"doc\":");
        bytes.writeBytes(document);
        return this;
    }

    /** The document as one string, in which even the spaces around it survive any JSON parser. */
    DocumentJsonWriter addVersionAndText(Row row, Optional<SavedCell.Saving> saving) {
        addVersion(row.shownVersion().toString()).add(",\"doc\":").addText(new String(row.text(), UTF_8));
        SavedCell.of(row, saving)
                .ifPresent(cell -> add(",\"cell\":\"").add(cell.toText()).add("\""));
        return this;
    }

    int size() {
        return bytes.readableBytes();
    }

    /** All that was added since it was last taken. */
    ByteBuf take() {
        ByteBuf taken = bytes;
        bytes = Unpooled.buffer(0);
        return taken;
    }
}
