package dev.decant.cluster.layout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateAuthorityTest {
    @TempDir
    Path dir;

    @Test
    void certificatesNameTheirKeysAndDeploymentsTheirOwnAuthority() throws Exception {
        X509Certificate one = issue("one");

        requireIdentifiers(one, read(dir.resolve("one/ca.pem")));
        assertThat(issue("other").getIssuerX500Principal()).isNotEqualTo(one.getIssuerX500Principal());
    }

    @Test
    void anEarlierAuthorityGetsItsIdentifierAndIsStillTrustedByThoseWhoHaveTheOldFile() throws Exception {
        Path generation = Files.createDirectories(dir.resolve("old/generation-0"));
        KeyPair pair = KeyPairGenerator.getInstance("EC").generateKeyPair();
        X500Name name = new X500Name("CN=Decant authority generation-0");
        Date end = Date.from(Instant.now().plusSeconds(86_400));
        write(generation.resolve("ca.key"), new JcaPKCS8Generator(pair.getPrivate(), null));
        write(
                generation.resolve("ca.crt"),
                new JcaX509v3CertificateBuilder(
                                name, BigInteger.ONE, Date.from(Instant.EPOCH), end, name, pair.getPublic())
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate())));
        X509Certificate before = read(generation.resolve("ca.crt"));

        X509Certificate issued = issue("old");

        X509Certificate after = read(dir.resolve("old/ca.pem"));
        requireIdentifiers(issued, after);
        for (X509Certificate trusted : List.of(before, after)) {
            PKIXParameters trust = new PKIXParameters(Set.of(new TrustAnchor(trusted, null)));
            trust.setRevocationEnabled(false);
            CertPathValidator.getInstance("PKIX")
                    .validate(CertificateFactory.getInstance("X.509").generateCertPath(List.of(issued)), trust);
        }
        issue("old");
        assertThat(read(dir.resolve("old/ca.pem"))).isEqualTo(after);
    }

    /** RFC 5280, 4.2.1.1 and 4.2.1.2. */
    private static void requireIdentifiers(X509Certificate issued, X509Certificate authority) throws Exception {
        var own = SubjectKeyIdentifier.fromExtensions(new JcaX509CertificateHolder(authority).getExtensions());
        var named = AuthorityKeyIdentifier.fromExtensions(new JcaX509CertificateHolder(issued).getExtensions());
        assertThat(own).isNotNull();
        assertThat(named).isEqualTo(new AuthorityKeyIdentifier(own.getKeyIdentifier()));
    }

    private X509Certificate issue(String deployment) throws Exception {
        ProcessFiles files = new ProcessFiles();
        Credentials.keptIn(dir.resolve(deployment), true)
                .authority()
                .orElseThrow()
                .certify(files, "node", "10.0.0.1");
        files.writeTo(dir.resolve("node"));
        return read(dir.resolve("node").resolve(CertificateAuthority.IDENTITY));
    }

    private static X509Certificate read(Path file) throws Exception {
        String pem = Files.readString(file);
        byte[] certificate =
                pem.substring(pem.indexOf("-----BEGIN CERTIFICATE")).getBytes(UTF_8);
        return (X509Certificate)
                CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(certificate));
    }

    private static void write(Path file, Object content) throws Exception {
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
            writer.writeObject(content);
        }
    }
}
