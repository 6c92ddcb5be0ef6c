/** Benchmarks on a local cluster, under traffic whose every answer is checked. docs/benchmarks.md says what they count. */
package dev.decant.lab.bench;
