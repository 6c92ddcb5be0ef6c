package dev.decant.client;

/** What is wrong with one line of a plan. Lines count from 1. */
public record PlanLineProblem(int line, String message) {}
