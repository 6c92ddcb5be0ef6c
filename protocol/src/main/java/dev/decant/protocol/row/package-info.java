/** What a storage holds, and the one order that all storages of a table share. */
package dev.decant.protocol.row;
