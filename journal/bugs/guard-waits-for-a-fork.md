# A guard fell silent while its postmaster forked

## Found by

A model that had not written the code, in [a small form of the drill `postgres-sick-machines`](starved-primary-is-called-silent.md). Primaries on machines that were only full were failed over, and their guards were asleep.
A build that logged each thread's place in the kernel showed all 11 such guards in `__access_remote_vm`. The first guesses were a recent change and the proxy's `sched_yield`. Both were wrong, and `590aa022` has such failovers too.

## Cause

The commit gate read the server's shared memory through the postmaster's `/proc/PID/mem`, with a call of which Go's runtime is not told. That read needs a lock which the postmaster holds throughout a fork.
On a full machine a fork can take seconds. The guard's only processor was held for as long, and its host found it not runnable, so nothing excused its silence.

## Fix

| Option | Verdict |
| --- | --- |
| Tell the runtime of the call | Not built. It costs every answer, and each commit would still wait out each fork. |
| Excuse a guard that is blocked | Not built. Its clients would still wait, and a stalled disk looks the same. |
| **Read through the checkpointer** | Chosen. It has the same addresses, and never forks. It can still hold that lock for a moment, when it allocates memory. |

These are needless failovers on three hosts with one core and 24 replicas each, on a crowded machine. The short runs end before any time is taken from a host.

| Build | In 75 s, with 60% taken from one host | In 25 s |
| --- | --- | --- |
| `590aa022` | 10; 29 | 8 |
| just before the fix | 15; 19 | |
| with it | 7, all of runnable guards on the sick host | 0; 0; 0 |

That fleet is at its limit, and its clients' logins often collapse whatever the build. Of 600 writes a second, the short runs acknowledged 362, 368 and 600, and `590aa022` 310.
With [turns for a gateway's small pools](../mass-failovers.md#what-changed) put back, they had 489, 596 and 433, and no failover either. That does not tell the two apart.
The long runs had 347 and 56 on `590aa022`, 159 and 109 before the fix, and 126 with it. Tests may have shared the cores in the second of those.

## Test

`TestTheGateReadsNoMemoryThroughAProcessThatForks`, in internal/postgres. It checks only which process is read.
