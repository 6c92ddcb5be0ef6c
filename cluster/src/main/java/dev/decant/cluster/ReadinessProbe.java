package dev.decant.cluster;

import dev.decant.cluster.layout.ServiceProcess;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;

/** Asks a process of a local cluster whether it is ready. */
record ReadinessProbe(Optional<SSLContext> tls) {
    private static final int TIMEOUT_MILLIS = 2000;

    boolean isReady(ClusterProcess member) {
        return switch (member.role()) {
            case STORAGE -> member.url() != null && saysReady(member.url());
            case SERVER -> saysReady(member.address(), ServiceProcess.Kind.SERVER.port(0));
            case MOVER -> saysReady(member.address(), ServiceProcess.Kind.MOVER.port(0));
        };
    }

    static boolean listens(String address, int port) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address, port), TIMEOUT_MILLIS);
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }

    private boolean saysReady(String address, int port) {
        return saysReady("%s://%s:%d".formatted(tls.isPresent() ? "https" : "http", address, port));
    }

    private boolean saysReady(String url) {
        URI uri = URI.create(url + "/readyz");
        try {
            HttpURLConnection call = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            if (call instanceof HttpsURLConnection secure) {
                secure.setSSLSocketFactory(tls.orElseThrow().getSocketFactory());
            }
            call.setConnectTimeout(TIMEOUT_MILLIS);
            call.setReadTimeout(TIMEOUT_MILLIS);
            int status = call.getResponseCode();
            call.disconnect();
            return status == HttpURLConnection.HTTP_OK;
        } catch (IOException notYet) {
            return false;
        }
    }
}
