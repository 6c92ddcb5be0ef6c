/** How a node decides for itself how much background work to do beside its requests. Start at {@link dev.decant.budget.WorkBudget}. */
package dev.decant.budget;
