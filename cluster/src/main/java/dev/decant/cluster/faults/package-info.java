/**
 * What makes one machine behave like several sites that can fail: delay, cuts, isolation and wrong clocks. Only the
 * local cluster loads these classes; a deployed process has no fault hook.
 */
package dev.decant.cluster.faults;
