/**
 * The Java client. Start at {@link dev.decant.client.DecantClient}.
 *
 * <p>It knows Decant only by its HTTP API, and needs only the JDK and Jackson.
 */
package dev.decant.client;
