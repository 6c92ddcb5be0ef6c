/** Reading and writing JSON: records for bodies and configuration, and documents that are checked but never parsed. */
package dev.decant.server.json;
