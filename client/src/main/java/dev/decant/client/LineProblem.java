package dev.decant.client;

/** What is wrong with one line of a plan. Lines count from 1. */
public record LineProblem(int line, String message) {}
