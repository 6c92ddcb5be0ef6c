/**
 * Breaks a real local cluster under load, and checks what clients saw. A {@link dev.decant.lab.faults.Scenario} only
 * injects its fault and shows that it happened; a {@link dev.decant.lab.faults.ScenarioRun} does all the rest.
 */
package dev.decant.lab.faults;
