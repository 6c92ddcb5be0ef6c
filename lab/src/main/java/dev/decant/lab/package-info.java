/** History checker, fault scenarios, load generator and benchmarks. */
package dev.decant.lab;
