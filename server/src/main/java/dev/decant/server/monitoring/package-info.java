/** What operators see of running processes: logs, metrics, and each site's report on itself. */
package dev.decant.server.monitoring;
