package dev.decant.server.http;

/** The routes of one noun. */
public interface RouteGroup {
    void addTo(Routes routes);
}
