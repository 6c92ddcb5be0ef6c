/** What every process asks of Linux, and Java cannot. Only smoothness rests on it, so elsewhere it does nothing. */
package dev.decant.os;
