# Garbled sectors, XFS, and a loss of power after a failed sync

[0867](0867-torn-sectors-failing-logs-and-a-large-ring.md) tore sectors where the flushes happened to be, and mounted a failed disk again before its node started. These runs try what that left. **No write was lost, and no answer was wrong.**
Each had one site of three real nodes amid writes and moves, on a machine at a load of up to 500 on 32 cores. The cases are in `lab/src/test/cases/by-hand/`.

## A sector of each file: `garbled-sectors`

One node misses the last writes, and all are killed. A used sector of each such file is overwritten with noise, and the nodes start as after a reboot.

| files | on | the disks were |
| --- | --- | --- |
| the change log | all three | unproven |
| `pulse`, `mileage`, `reach` | all three | unproven |
| `checksums/` | all three | unproven |
| `inventory` | all three | damaged |
| each SSTable's data | one | damaged there |
| the commit log, once with noise and once with zeros | one | damaged there |

The first five rounds kept all 1,403 writes. The run's time limit, set to eight minutes, ended it in the check of its sixth round. So the commit log's two rounds ran by themselves, and kept all 805. The other rounds with zeros were not run.

## Errors on a whole disk: `errors-then-power-loss`

Two replicas' disks fail a write or a flush, while the third is dead. The nodes start again on what the page cache shows, and then lose their power.
In both rounds both nodes ended. After the failed write both served again; after the failed flush not both did within 40 s. All 460 writes were there after the loss of power.

## XFS: `torn-sectors` with `XFS=1`

Two rounds tore five flushes, of 16 to 88 sectors. Every node came back as unproven, and all 655 writes were there.
A first try never got to its point: it could not make its tables just after the nodes' start. The cases now wait for the server to connect again.

**Not tried.** A disk that garbles synced sectors of both replicas of a write. That is the loss of both copies.
