/** The two kinds of process, wired by hand. Production and the simulator differ only in the ports that they pass. */
package dev.decant.operations.role;
