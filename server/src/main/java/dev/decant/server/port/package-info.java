/** The ports that are not storage, as a real process has them. */
package dev.decant.server.port;
