# A first reading of the shorter manual

The manual was cut by more than half after `92c9a090`. A model that had not seen the project followed it, and then read the old pages
against the new. The commands of the tutorial and the MySQL page were extracted and run as scripts, so the times include no reading.

## What was tried

Each ran once, on a machine whose other cores were busy, and none failed.

| Trial | Cores | Result |
| --- | --- | --- |
| `make build` as `nobody`, in a fresh clone with empty caches | 3, shared with `make dist` | 116 s |
| `make demo` there | the same | passed in 39 s |
| the tutorial there, unaided | the same | 33 s; 92 acknowledged, 0 lost |
| `make dist` | the same | 261 s |
| `dpkg -i`, under overlays in a private mount namespace | | installed, with four users |
| `systemd-analyze verify` on the five units | | no message |
| the demo, from the package | 2 | passed in 45 s |
| the tutorial, from the package | 2 | 32 s; 107 acknowledged, 0 lost |
| the MySQL page to its failover, from the package, on 8.4 | 3 | 9 s; both rows were there |
| deploy.md, on nine addresses in a private network namespace | 3 | `apply` took 8 s, and `psql` got in through the gateway with `verify-full` |

The deployment ran each unit's `ExecStart` as that unit's user, with a separate `/etc/cellmend` for each address. systemd itself did not run
the units, so their sandboxes were not tried. Neither was the arm64 package or an archive.

## What was wrong

- The section on upgrading from 0.3 did not lead to the changelog's steps, some of which must come first. The package lacked the changelog,
  and the dashboard's picture.
- The MySQL page assumed a checkout. Nothing said where the package puts `drills/` and `monitoring/`, or where paths such as `postgres/cut/` are.
- The glossary lacked *part*, *unit*, *position*, *rewind*, *depose*, *promote* and *the port*. *Mend* was both a repair and a plain verb.
- The monitoring page and the changelog disagreed on how the history names an operator.
- The reference listed two metrics twice, because their catalogue did.

## What went back in

- P1 has been missed on a saturated disk.
- A standby admits nobody whom the primary refuses, except a local superuser. Only agents send tokens.
- A session at a standby's own port has no bound on staleness, and a member of 0.3 does not help to keep a gateway's bound through a pause.
- The limits on messages, connections that have not logged in, kept WAL tails, `--max-staleness` and MySQL's recovery to a point in time.
- The refusals of a replica with no port, of an external etcd under the fleet's authority, and of a removed simdb shard's keys.
- Smaller conditions on data directories, reseeds from a backup, limits on copies, overdue revocation lists and back-offs.

Sentences that repeated another page or the reference made room for these. No stored format or upgrade step was found missing.
The old `drills.md` and the end of the old `lab.md` were not compared.

One promise reads weaker than before: a new primary that can't take over `ALTER SYSTEM` values opens after 15 s, with an alert. The old page
gave no exception, although the old code let clients in at once in that case.

## What is left

- In the package, the manual's links that begin with `../` lead nowhere.
- `init` prints "issued 1 certificates", and `lab up` "1 shards".
- `status` can show a machine as `FULL` beside the evidence "22% idle", and no page explains its column `FLOW`.
- The help of `backup` lists `--grace`, though a backup moves no primary.
