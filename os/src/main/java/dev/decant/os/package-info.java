/** What processes ask of Linux, and Java cannot. No answer rests on it, so elsewhere they do without. */
package dev.decant.os;
