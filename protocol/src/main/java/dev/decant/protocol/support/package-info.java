/** Asynchronous loops, paged reads, and the encoding of stored records. */
package dev.decant.protocol.support;
