package dev.decant.wire;

import static dev.decant.wire.Rig.LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.Image;
import dev.decant.store.port.Network.Lane;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each certificate is its own authority, so an end trusts just the one whose file it is given. */
class TlsTest {
    @AutoClose
    private final Rig rig = new Rig();

    private final AtomicInteger served = new AtomicInteger();

    @TempDir
    Path dir;

    @BeforeEach
    void certifyAll() throws Exception {
        certify("node", "127.0.0.1");
        certify("caller", "127.0.0.9");
        certify("other", "127.0.0.1");
    }

    @Test
    void endsThatTrustEachOtherTalk() {
        assertThat(call(showing("caller", "node"), showing("node", "caller")).join())
                .isEqualTo(Rig.noise(1, 100_000));
    }

    @Test
    void noCallIsServedUnlessBothCertificatesAndTheHostAreRight() {
        assertThatThrownBy(call(showing("node", "caller"), showing("caller", "node"))::join)
                .hasMessageContaining("127.0.0.1");
        for (CompletableFuture<byte[]> refused : List.of(
                call(showing("other", "node"), showing("node", "caller")),
                call(showing("caller", "node"), showing("other", "caller")),
                call(Rig.PLAIN, showing("node", "caller")),
                call(showing("caller", "node"), Rig.PLAIN))) {
            assertThatThrownBy(refused::join)
                    .hasCauseInstanceOf(Unavailable.class)
                    .hasMessageNotContaining("within");
        }
        assertThat(served).hasValue(0);
    }

    @Test
    void aFileIsFetchedOnlyIfBothCertificatesAndTheHostAreRight() {
        assertThat(fetch(showing("caller", "node"), showing("node", "caller"))).isEqualTo(Rig.noise(1, 2_000_000));
        assertThatThrownBy(() -> fetch(showing("node", "caller"), showing("caller", "node")))
                .hasMessageContaining("127.0.0.1")
                .hasMessageContaining("subject alternative names");
        for (List<WireCredentials> ends : List.of(
                List.of(showing("other", "node"), showing("node", "caller")),
                List.of(showing("caller", "node"), showing("other", "caller")),
                List.of(Rig.PLAIN, showing("node", "caller")),
                List.of(showing("caller", "node"), Rig.PLAIN))) {
            assertThatThrownBy(() -> fetch(ends.get(0), ends.get(1)))
                    .isInstanceOf(Unavailable.class)
                    .hasMessageNotContaining("silent");
        }
    }

    private byte[] fetch(WireCredentials caller, WireCredentials node) {
        try (WireFiles builder = new WireFiles("", node, nanos -> {});
                WireFiles receiver = new WireFiles("", caller, nanos -> {}, Rig.LONG)) {
            builder.offer(1, Image.of(List.of(Rig.noise(1, 2_000_000))));
            int port = rig.listen(new WireListener(rig.nodeLoop, node, Rig.ECHO).serving(builder));
            return receiver.offeredAt("127.0.0.1:" + port, 1, 2_000_000)
                    .parts(2_000_000)
                    .get(0);
        }
    }

    private CompletableFuture<byte[]> call(WireCredentials caller, WireCredentials node) {
        int port = rig.listen(new WireListener(rig.nodeLoop, node, request -> {
            served.incrementAndGet();
            return Rig.ECHO.serve(request);
        }));
        return rig.call(new WireNetwork(rig.callerLoop, caller), port, Lane.CLIENT, Rig.noise(1, 100_000), LONG);
    }

    private WireCredentials showing(String own, String trusted) {
        String identity = dir.resolve(own).toString();
        return new WireCredentials(
                Rig.PLAIN.secrets(),
                new WireCredentials.Tls(dir.resolve(trusted).toString(), identity, identity));
    }

    private void certify(String name, String address) throws Exception {
        KeyPair pair = KeyPairGenerator.getInstance("EC").generateKeyPair();
        X500Name subject = new X500Name("CN=" + name);
        var certificate = new JcaX509v3CertificateBuilder(
                        subject,
                        BigInteger.ONE,
                        Date.from(Instant.EPOCH),
                        Date.from(Instant.now().plusSeconds(3600)),
                        subject,
                        pair.getPublic())
                .addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(new GeneralName(GeneralName.iPAddress, address)))
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate()));
        try (JcaPEMWriter pem = new JcaPEMWriter(Files.newBufferedWriter(dir.resolve(name)))) {
            pem.writeObject(new JcaPKCS8Generator(pair.getPrivate(), null));
            pem.writeObject(certificate);
        }
    }
}
