/**
 * Many moves as one. A server checks a plan and stores it; a mover of that site then orders its moves a window at a time,
 * as any operator could. So no table's data rests on anything here, and all of it may be done twice.
 */
package dev.decant.operations.batch;
