# A give-up expires young reservations (open)

**Found by** `SHORT=1 SEED=2 FAULTS=give-up,kill,reboot,crash-site,pause lab/src/test/cases/run by-hand/all-calls-in-a-storm`, once.

**How it showed.** A node died while a new one was taking seats, and the rest of its site crashed. After `node give-up`, conditional writes and patches whose reservations were two minutes old got `410 reservation-expired`. The API allows that after ten minutes, or two lost disks of the catalog. No disk had been lost. No other rule was broken.

**Cause,** inferred from the logs: two seats of the ballot group got new folders, and `Join.recordAnyLoss` took those for lost disks.

**Not fixed,** and no test is marked for it. The storm does not excuse it.
