/** The calls of docs/api.md: one {@link dev.decant.server.http.RouteGroup} for each noun. */
package dev.decant.server.api;
