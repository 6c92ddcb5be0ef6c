/** What servers, movers and storage nodes all have: one loop, a log of JSON lines, and metrics. */
package dev.decant.wire.process;
