package dev.decant.protocol.lease;

import dev.decant.protocol.port.WakeupChannel;
import dev.decant.protocol.support.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A channel that keeps the notes which it is to send. Its seals only name their keys. */
final class NoteChannel implements WakeupChannel {

    final List<byte[]> sent = new ArrayList<>();
    final List<Consumer<byte[]>> listeners = new ArrayList<>();

    static byte[] bytesOf(HandshakeNote note, String key) {
        NoteChannel channel = new NoteChannel();
        note.send(channel, "anybody", key);
        return channel.sent.get(0);
    }

    @Override
    public String address() {
        return "s";
    }

    @Override
    public void wake(String address) {}

    @Override
    public void onWakeup(Runnable listener) {}

    @Override
    public String key() {
        return "key";
    }

    @Override
    public void send(String address, byte[] note) {
        sent.add(note);
    }

    @Override
    public void onNote(Consumer<byte[]> listener) {
        listeners.add(listener);
    }

    @Override
    public byte[] seal(String key, byte[] plain) {
        return RecordCodec.out().bytes(plain).text(key).seal();
    }

    @Override
    public Optional<byte[]> open(String key, byte[] sealed) {
        return RecordCodec.read(
                sealed, in -> Optional.of(in.bytes()).filter(plain -> in.text().equals(key)));
    }
}
