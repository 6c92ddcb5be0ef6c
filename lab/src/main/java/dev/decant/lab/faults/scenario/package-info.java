/** The faults themselves. Each fails its run if what it meant to happen did not. */
package dev.decant.lab.faults.scenario;
