/**
 * HTTP/1.1 on the process's loop. A {@link dev.decant.server.http.HttpListener} accepts connections; each request on one is
 * an exchange, which passes the {@link dev.decant.server.http.Authorizer}, receives its body and calls its route's handler.
 */
package dev.decant.server.http;
