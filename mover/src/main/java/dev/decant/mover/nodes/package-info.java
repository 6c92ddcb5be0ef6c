/** Which node holds which replica: adding, draining and removing nodes, and replacing the dead. */
package dev.decant.mover.nodes;
