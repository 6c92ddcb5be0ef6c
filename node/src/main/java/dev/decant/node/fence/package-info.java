/** Keeps a node apart from the sites that are retired. */
package dev.decant.node.fence;
