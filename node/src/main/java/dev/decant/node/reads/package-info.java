/**
 * Bounds the memory that reads of documents take on a storage node. Cassandra bounds the bytes that it is sent, but not
 * those that it is asked for, and nobody knows a row's size before it is read. So bytes are counted as they are read, and
 * a statement that finds no room fails, which is always safe: its sender asks for less.
 */
package dev.decant.node.reads;
