package dev.decant.cluster.layout;

import java.io.IOException;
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
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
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

    /** Every process has it too, since nginx checks all servers of an upstream against one name. */
    private static final String COMMON_NAME = "decant.internal";

    private static final String KEY = "ca.key";
    private static final String CERTIFICATE = "ca.crt";
    private static final String WHOLE_PEM = "(?s).*-----END .*";
    private static final Duration OWN_INCARNATION = Duration.ofDays(3650);
    private static final Duration ISSUED_INCARNATION = Duration.ofDays(825);
    private static final Duration SLOW_CLOCKS = Duration.ofDays(1);

    private final X509CertificateHolder own;
    private final PrivateKey key;
    private final Path certificateFile;

    private CertificateAuthority(X509CertificateHolder own, PrivateKey key, Path certificateFile) {
        this.own = own;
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
            identify(generation);
            trusted.append(Credentials.read(generation.resolve(CERTIFICATE), WHOLE_PEM));
        }
        Path signer = generations.get(0);
        return new CertificateAuthority(
                certificateOf(signer), keyOf(signer), WholeFile.write(folder.resolve(TRUSTED), trusted));
    }

    /** Strict clients need an identifier of the key, which 0.5.0 left out. The name and the key stay, so whoever trusts the certificate without it trusts all the same. */
    private static void identify(Path generation) throws IOException {
        X509CertificateHolder own = certificateOf(generation);
        if (own.getExtension(Extension.subjectKeyIdentifier) == null) {
            X509v3CertificateBuilder again = new X509v3CertificateBuilder(
                    own.getSubject(),
                    newSerial(),
                    own.getNotBefore(),
                    own.getNotAfter(),
                    own.getSubject(),
                    own.getSubjectPublicKeyInfo());
            writeOwn(generation, again, own.getSubjectPublicKeyInfo(), keyOf(generation));
        }
    }

    private static void writeOwn(
            Path generation, X509v3CertificateBuilder draft, SubjectPublicKeyInfo own, PrivateKey key)
            throws IOException {
        draft.addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
                .addExtension(Extension.subjectKeyIdentifier, false, identifierOf(own));
        WholeFile.write(generation.resolve(CERTIFICATE), signed(draft, key));
    }

    private static SubjectKeyIdentifier identifierOf(SubjectPublicKeyInfo key) {
        return new BcX509ExtensionUtils().createSubjectKeyIdentifier(key);
    }

    private static SubjectPublicKeyInfo publicOf(KeyPair pair) {
        return SubjectPublicKeyInfo.getInstance(pair.getPublic().getEncoded());
    }

    private static X509CertificateHolder certificateOf(Path generation) throws IOException {
        return (X509CertificateHolder) parse(generation.resolve(CERTIFICATE));
    }

    private static PrivateKey keyOf(Path generation) throws IOException {
        return new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) parse(generation.resolve(KEY)));
    }

    private static Object parse(Path file) throws IOException {
        try (PEMParser parser = new PEMParser(new StringReader(Credentials.read(file, WHOLE_PEM)))) {
            return parser.readObject();
        }
    }

    private static void create(Path generation) throws IOException {
        KeyPair pair = newKeyPair();
        // Some clients try only the first authority of a name, and may trust several deployments.
        X500Name name = new X500Name(
                "CN=Decant authority %s %016x".formatted(generation.getFileName(), new SecureRandom().nextLong()));
        writeOwn(generation, draft(name, name, pair, OWN_INCARNATION), publicOf(pair), pair.getPrivate());
        WholeFile.write(generation.resolve(KEY), pem(new JcaPKCS8Generator(pair.getPrivate(), null)));
    }

    public Path certificateFile() {
        return certificateFile;
    }

    /** Every process both listens and calls the storage nodes. */
    public void certify(ProcessFiles files, String process, String address) throws IOException {
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        KeyPair pair = newKeyPair();
        int form = IPAddress.isValid(address) ? GeneralName.iPAddress : GeneralName.dNSName;
        X509v3CertificateBuilder draft = draft(
                        own.getSubject(), new X500Name("CN=" + process), pair, ISSUED_INCARNATION)
                .addExtension(Extension.subjectKeyIdentifier, false, identifierOf(publicOf(pair)))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new AuthorityKeyIdentifier(SubjectKeyIdentifier.fromExtensions(own.getExtensions())
                                .getKeyIdentifier()))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(new GeneralName[] {
                    new GeneralName(form, address), new GeneralName(GeneralName.dNSName, COMMON_NAME)
                }))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
        files.add(TRUSTED, Files.readString(certificateFile))
                .add(IDENTITY, pem(new JcaPKCS8Generator(pair.getPrivate(), null)) + signed(draft, key));
    }

    private static BigInteger newSerial() {
        return new BigInteger(127, new SecureRandom());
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
                newSerial(),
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
