package dev.decant.cluster.layout;

import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A deployment's own certificate authority. It gives each process a key, and a certificate that names its address. */
public final class Authority {
    /** The authority's certificate: all that a client needs. */
    static final String TRUSTED = "ca.pem";
    /** A process's key, then its certificate. */
    static final String IDENTITY = "identity.pem";

    private static final X500Name NAME = new X500Name("CN=Decant authority");
    private static final Duration OWN_LIFE = Duration.ofDays(3650);
    private static final Duration ISSUED_LIFE = Duration.ofDays(825);
    private static final Duration SLOW_CLOCKS = Duration.ofDays(1);

    private final PrivateKey key;
    private final Path certificateFile;

    private Authority(PrivateKey key, Path certificateFile) {
        this.key = key;
        this.certificateFile = certificateFile;
    }

    static Authority keptIn(Path folder) throws IOException {
        Path keyFile = folder.resolve("ca.key");
        if (!Files.exists(keyFile)) {
            KeyPair pair = newKeyPair();
            X509v3CertificateBuilder own = draft(NAME, pair, OWN_LIFE)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            Files.writeString(folder.resolve(TRUSTED), signed(own, pair.getPrivate()));
            Files.writeString(keyFile, pem(new JcaPKCS8Generator(pair.getPrivate(), null)));
        }
        try (Reader reader = Files.newBufferedReader(keyFile)) {
            PrivateKeyInfo key = (PrivateKeyInfo) new PEMParser(reader).readObject();
            return new Authority(new JcaPEMKeyConverter().getPrivateKey(key), folder.resolve(TRUSTED));
        }
    }

    public Path certificateFile() {
        return certificateFile;
    }

    /** Only a storage node's certificate can open a connection to another node: a server's cannot join a ring. */
    void certifyNode(ProcessFiles files, Ring.Node node) throws IOException {
        certify(files, node.name(), node.address(), KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth);
    }

    void certifyService(ProcessFiles files, Service service) throws IOException {
        certify(files, service.name(), service.address(), KeyPurposeId.id_kp_serverAuth);
    }

    private void certify(ProcessFiles files, String name, String address, KeyPurposeId... purposes) throws IOException {
        KeyPair pair = newKeyPair();
        int form = IPAddress.isValid(address) ? GeneralName.iPAddress : GeneralName.dNSName;
        X509v3CertificateBuilder draft = draft(new X500Name("CN=" + name), pair, ISSUED_LIFE)
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(new GeneralName(form, address)))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
        files.add(TRUSTED, Files.readString(certificateFile))
                .add(IDENTITY, pem(new JcaPKCS8Generator(pair.getPrivate(), null)) + signed(draft, key));
    }

    private static KeyPair newKeyPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static X509v3CertificateBuilder draft(X500Name subject, KeyPair pair, Duration life) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                NAME,
                new BigInteger(127, new SecureRandom()),
                Date.from(now.minus(SLOW_CLOCKS)),
                Date.from(now.plus(life)),
                subject,
                pair.getPublic());
    }

    private static String signed(X509v3CertificateBuilder draft, PrivateKey signer) throws IOException {
        try {
            return pem(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)));
        } catch (OperatorCreationException e) {
            throw new IOException("the authority's key cannot sign", e);
        }
    }

    private static String pem(Object object) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(object);
        }
        return text.toString();
    }
}
