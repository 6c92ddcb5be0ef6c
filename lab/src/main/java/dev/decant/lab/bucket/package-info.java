/** A real S3-compatible store for tests. */
package dev.decant.lab.bucket;
