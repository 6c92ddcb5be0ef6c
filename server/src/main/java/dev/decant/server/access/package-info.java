/** Who may do what, and the record of what operators did. */
package dev.decant.server.access;
