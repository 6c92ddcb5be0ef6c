package dev.decant.cluster.layout;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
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
import java.util.List;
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
public final class CertificateAuthority {
    /** The certificates of the accepted generations: all that a client needs. */
    public static final String TRUSTED = "ca.pem";
    /** A process's key, then its certificate. */
    static final String IDENTITY = "identity.pem";

    private static final String KEY = "ca.key";
    private static final String CERTIFICATE = "ca.crt";
    private static final String WHOLE_PEM = "(?s).*-----END .*";
    private static final Duration OWN_INCARNATION = Duration.ofDays(3650);
    private static final Duration ISSUED_INCARNATION = Duration.ofDays(825);
    private static final Duration SLOW_CLOCKS = Duration.ofDays(1);

    private final X500Name name;
    private final PrivateKey key;
    private final Path certificateFile;

    private CertificateAuthority(X500Name name, PrivateKey key, Path certificateFile) {
        this.name = name;
        this.key = key;
        this.certificateFile = certificateFile;
    }

    /** @param generations the folders of all that are trusted. The first one signs */
    static CertificateAuthority keptIn(Path folder, List<Path> generations) throws IOException {
        StringBuilder trusted = new StringBuilder();
        for (Path generation : generations) {
            if (!Files.exists(generation.resolve(KEY))) {
                create(generation);
            }
            trusted.append(Credentials.read(generation.resolve(CERTIFICATE), WHOLE_PEM));
        }
        Path signer = generations.get(0);
        try (Reader reader = new StringReader(Credentials.read(signer.resolve(KEY), WHOLE_PEM))) {
            PrivateKeyInfo key = (PrivateKeyInfo) new PEMParser(reader).readObject();
            return new CertificateAuthority(
                    nameOf(signer),
                    new JcaPEMKeyConverter().getPrivateKey(key),
                    WholeFile.write(folder.resolve(TRUSTED), trusted));
        }
    }

    private static void create(Path generation) throws IOException {
        KeyPair pair = newKeyPair();
        X509v3CertificateBuilder own = draft(nameOf(generation), nameOf(generation), pair, OWN_INCARNATION)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        WholeFile.write(generation.resolve(CERTIFICATE), signed(own, pair.getPrivate()));
        WholeFile.write(generation.resolve(KEY), pem(new JcaPKCS8Generator(pair.getPrivate(), null)));
    }

    /** Each has its own, as some clients try only the first authority of a name. */
    private static X500Name nameOf(Path generation) {
        return new X500Name("CN=Decant authority " + generation.getFileName());
    }

    public Path certificateFile() {
        return certificateFile;
    }

    /** Every process both listens and calls the storage nodes. */
    public void certify(ProcessFiles files, String process, String address) throws IOException {
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        KeyPair pair = newKeyPair();
        int form = IPAddress.isValid(address) ? GeneralName.iPAddress : GeneralName.dNSName;
        X509v3CertificateBuilder draft = draft(name, new X500Name("CN=" + process), pair, ISSUED_INCARNATION)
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

    private static X509v3CertificateBuilder draft(
            X500Name issuer, X500Name subject, KeyPair pair, Duration incarnation) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                issuer,
                new BigInteger(127, new SecureRandom()),
                Date.from(now.minus(SLOW_CLOCKS)),
                Date.from(now.plus(incarnation)),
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
