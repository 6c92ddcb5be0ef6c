/** From one topology file to each real host's configuration. See docs/deploy.md. */
package dev.decant.cluster.deploy;
