/** Which process runs where, and the files that it starts from. The local cluster and real deployments share this. */
package dev.decant.cluster.layout;
