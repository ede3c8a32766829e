# A working server was killed or deposed for time that it had not had

## Found by

An outside check of version 0.3, by a model. One test had also failed so under the race detector.

## How it showed

| Trigger | Result |
| --- | --- |
| 1,400 clients log in again and again beside 600 that write, on four cores | killed as hung after 15 to 20 s, 4 of 4 runs |
| the primary's disk stalls for 4 s while a client draws from a sequence | killed as hung, 6 of 25 stalls |
| it stalls for 5 s, with `failover-after` at 30 s | deposed as unusable, 4 of 4 runs |
| a server with an `archive_library`, whose guard has one thread and 20 busy goroutines | killed as hung, 3 of 4 runs. With no library, 0 of 4 |

## Cause

A server's deadlines left out only the waits that the kernel showed in its own processes. Any other wait looked like a hang:

- The guard's ping stood in the listen queue behind every client's login.
- The process that waited for the disk was a client's, and the rest slept on its lock.
- A probe waited for the guard's one session, which other work held.
- With an `archive_library`, the server stops at each file that it opens until the guard has looked at the name. A login opens many, and a busy
  guard's goroutines wait behind each other, where the kernel sees no wait. Beside four busy goroutines a login took 0.7 to 1.0 s, against 0.2 s with no library.
  That fits the failure of `TestAnArchiveLibraryGetsNoSegmentUntilItHasAQuorum`, whose guards shared one thread with a base backup. That test itself did not fail again.

The clock also added up the processes' counts, so one that ended took its waits with it, and one that ran hid one that starved.

## Fix

The clock is now in `internal/child`, which knows no engine. It goes by each process, and divides every lap into what the server had and its waits for a processor, its disk and its guard.
Each verdict logs that account.

- It stands still while the guard's own sync of the disk is overdue. `primary-disk-stalled` then decides, which heeds `failover-after` and the other members' disks.
- It runs at an eighth while a client's process stands still in the kernel, or the guard is busy. Nothing else would end those waits.
- It runs in full once one of the server's own processes has been stopped, so such a hang is found as quickly as before.
- At most 16 clients' connections wait for the server. The rest wait in the guard.
- A second probe has a session of its own.

Two other ways were rejected. Taking any fork by the postmaster for progress would hide a server whose new sessions all hang while its clients retry.
A lasting second session for the probes would cost every replica a backend, and would leave the first one unopened when a demoted role has to be put right.

With the fix, the first three triggers passed once each on PostgreSQL 15 and 18, and the fourth in 4 of 4 runs.

## Cost

About 420 lines were added and 160 removed. A login makes one more round trip on a Unix socket. A deadlock in a server whose guard stays busy takes up to 20 s to find.

## Test

`TestAServerHasOnlyTheTimeThatNoWaitExplains`, `TestGuardDoesNotQueueBehindAStormOfLogins`, `TestCommitsThatWaitOnAStalledDiskAreNotHeldAgainstTheServer` and `TestServerIsNotHungWhileOtherWorkHoldsTheGuardsSession`.
