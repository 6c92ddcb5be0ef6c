/** What clients sent and got back, and the file that holds it. */
package dev.decant.lab.history;
