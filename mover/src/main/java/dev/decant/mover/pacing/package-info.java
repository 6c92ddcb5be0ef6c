/** What movers and operators add to the budget that each storage node keeps for itself: holds, rates, and how much work is on offer. */
package dev.decant.mover.pacing;
