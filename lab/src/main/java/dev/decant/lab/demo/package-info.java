/** {@code decant demo}: one live move on a real cluster, told as it happens. */
package dev.decant.lab.demo;
