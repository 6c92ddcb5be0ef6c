/** The real {@link dev.decant.store.port.Bucket}s. {@link dev.decant.bucket.ConfiguredBuckets} opens them. */
package dev.decant.bucket;
