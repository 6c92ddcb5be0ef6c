/** What processes ask of Linux, and Java cannot. Elsewhere they do without. */
package dev.decant.os;
