/** What {@code decant upgrade} does, stage by stage. All of it blocks, and any of it may be repeated. */
package dev.decant.upgrade.steps;
