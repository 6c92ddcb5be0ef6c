/** What operators do: commands on tables and moves, their status, plans and batches. */
package dev.decant.operations;
