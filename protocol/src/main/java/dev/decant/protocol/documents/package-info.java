/** Reading, writing and scanning a table's live set, under a lease. */
package dev.decant.protocol.documents;
