/**
 * Judges histories against the promises of docs/guarantees.md. It was written from the documents, and shares no code
 * with what it judges: versions are opaque strings here, and storages opaque ids.
 */
package dev.decant.lab.check;
