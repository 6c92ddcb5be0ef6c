/** Which table is looked at when: finding orders, letting them out of the queue, and retrying their steps. */
package dev.decant.mover.schedule;
