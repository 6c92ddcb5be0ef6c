/** A node's threads for long work, and how they give way to clients. */
package dev.decant.storage.work;
