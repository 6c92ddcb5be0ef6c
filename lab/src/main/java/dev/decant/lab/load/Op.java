package dev.decant.lab.load;

import dev.decant.lab.history.Verb;

/** Something to do to one key of one table. */
public record Op(Verb verb, int table, int key) {}
