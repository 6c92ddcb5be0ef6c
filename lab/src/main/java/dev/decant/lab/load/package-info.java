/** Open-loop clients that use only the HTTP API, and record all that they see. Start at {@link dev.decant.lab.load.Load}. */
package dev.decant.lab.load;
