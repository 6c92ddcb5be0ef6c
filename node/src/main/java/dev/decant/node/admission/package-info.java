/** How a node decides for itself how much background work to do beside its requests. Start at {@link dev.decant.node.admission.BackgroundBudget}. */
package dev.decant.node.admission;
