/** The files that commands read and write: their paths, their formats, and the documents in them. */
package dev.decant.cli.file;
