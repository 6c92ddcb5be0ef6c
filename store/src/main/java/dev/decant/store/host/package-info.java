/** A node: it learns which replicas it holds, runs them, and passes each call to its callee. */
package dev.decant.store.host;
