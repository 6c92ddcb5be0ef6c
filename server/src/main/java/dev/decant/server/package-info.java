/** The API server and the mover as processes. */
package dev.decant.server;
