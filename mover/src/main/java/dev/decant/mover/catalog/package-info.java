/** Writing facts so that movers find them, and keeping finished orders for people to look up. */
package dev.decant.mover.catalog;
