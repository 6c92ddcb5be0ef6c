/** One replica: its rows, its log and its vector, and how it follows and joins the others. */
package dev.decant.store.replica;
