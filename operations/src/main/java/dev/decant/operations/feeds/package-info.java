/** Feeds of changed documents. Start at {@link dev.decant.operations.feeds.Feeds}. */
package dev.decant.operations.feeds;
