/** What should move: measurements of tables and placements, the advice that follows from them, and the plan file. */
package dev.decant.operations.plan;
