package dev.decant.client;

/** The direction of a listing by prefix. */
public enum KeyOrder {
    ASC,
    DESC
}
