/**
 * Runs all of the project's tests side by side. It finds them, divides them into jobs, and starts the longest first, as
 * many at once as the machine has room for. Start at {@link dev.decant.suite.EverythingIT}.
 */
package dev.decant.suite;
