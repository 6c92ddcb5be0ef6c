/** The coordinator's side: asking a site's replicas until two answers make a quorum. */
package dev.decant.store.quorum;
