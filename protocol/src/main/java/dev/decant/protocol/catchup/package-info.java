/** How a storage node that may have forgotten writes gets them back, before it counts toward a read quorum. */
package dev.decant.protocol.catchup;
