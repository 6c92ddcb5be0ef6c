/** How work flows on the loop: in turn, side by side within a bound, again and again, and as bytes into the store. */
package dev.decant.core.flow;
