/** One seed's run: a drawn deployment under clients, operators and faults, and then a recovery in which all must end well. */
package dev.decant.sim.run;
