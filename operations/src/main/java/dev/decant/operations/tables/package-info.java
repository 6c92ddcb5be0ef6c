/** What operators do with tables. Each call reads the facts afresh, and at most adds one. */
package dev.decant.operations.tables;
