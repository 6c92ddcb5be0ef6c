/** How far moves have come, and how long they will take. It is only shown to operators: no promise rests on it. */
package dev.decant.mover.progress;
