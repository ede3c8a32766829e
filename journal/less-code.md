# Less code: 0.3, the experiments, and what was written twice

The product had grown to 180,021 lines of Go at `590aa022`, without tests, generated code, the lab and the experiments. This page says what went, and what was kept.

| Lines of Go | At `590aa022` | Change by this work |
| --- | --- | --- |
| the product | 180,021 | -379 |
| generated code | | -128 |
| the lab | | +75 |
| tests | 81,051 | +89 |
| experiments in the product's module | 16,007 | all moved out |

That is a fifth of a percent of the product. The study that proposed it had counted 321 lines for 0.3, so no more was expected.

## Running beside 0.3

Version 0.3 is commit `7f971c8`. This build now refuses it, as 0.4 refused 0.2. These went:

- the whole copy as one stream of bytes, in the guard, simdb and PostgreSQL;
- the second question to a primary of 0.3 after its fence, and the comparison of its `ALTER SYSTEM` values with its successor's.

A part of 0.3 can still meet this build, as when a machine reboots with a new package. So each check that refuses such a part stays, and so do the few fields by which the two still replicate.
A planned move is refused twice: by the planner, and again before the fence, in case the primary had not answered the planner. A copy fails with the remedy, and changes nothing.

The study also listed `archive/spared.go`. It stays, since a shard keeps its archive script from 0.3 after the upgrade. The same holds for signing the placements of 0.3, and for every migration of a stored file.

Commit `92c9a090` still runs beside this build. It calls itself 0.4 and states level 4, so `status` can't tell it from `8501e6a8`, and refusing it would have saved only one check of about 35 lines.
The soak therefore keeps its direct upgrade from that commit, and the cases that begin on it are unchanged.

| Test | Now |
| --- | --- |
| the soak's upgrades from 0.3 | They go through `8501e6a8`, with `drill --made-by`. That first roll has no load and no faults. The checker judges its terms for P2 to P4, but counts none as a failover. |
| `upgrade-leaves-half-a-segment`, and three open cases of 0.3 | They go through `8501e6a8`. |
| `resumed-roll-reports-old-version` | It begins on `8501e6a8`. |
| `upgrade-undoes-alter-system-of-the-archive`, and a unit test of that comparison | They are deleted with the code that they showed. |
| the unit tests of the stream and of the second question | Each is replaced by a test of the refusal. |
| tests that read a copy as a stream, and the simulation's restore | They read its files, as the guard does. |
| `fleet-of-0.3-is-refused-whole` | It is new. |

`upgrade-leaves-half-a-segment` passed 5 of 5 runs with two cores to itself. It could not be set up in 8 of 13 runs that shared two cores with other work. Three of those were traced. In each, a switchover of the first roll, before any replica ran this build,
left the next primary with a file that the case's script refused, as it does any file that the archive already has. The alert then stayed. Two rolls give that twice the chance.

### Checked from outside

A model that had not written this ran fleets of one PostgreSQL shard and two of simdb, on three machines. It ran each row once, unless the row says otherwise.

| Trial | Result |
| --- | --- |
| Made by `7f971c8` (twice) or `36a804e`, stopped whole, and started on this build | All 3,000 keys and 60,000 rows were there after a roll, two failovers and three reseeds. |
| The same from `7f971c8`, with an `archive_command` that only the old primary had from `ALTER SYSTEM` | Each later primary had it, also when the first term went to another replica (twice). |
| Units restarted on this build over running replicas of 0.3, under writes | Each host, `roll`, `switchover` and `apply` refused with the remedy. After that remedy, none of 7,246 writes was lost. |
| Machines rebooted into this build one at a time, under writes | None of 3,631 writes was lost. The primary's own `archive_command` was, as it is with `590aa022`. |

In the last row, the reboot fails over to a follower of 0.3, which keeps its own value, and later primaries take that one. The deleted code guarded only planned moves.

## The number 0.5

Four releases call themselves 0.4. Two things compare the number: `roll --expect`, and the check before a major upgrade that every part runs the operator's version.
Neither could tell those releases from this build, though `8501e6a8` knows no major upgrades. So the number moved, and the chart's and the image's with it. The protocol's level did not.

## The experiments

They are a module of their own, so the product no longer requires a plotting library, and `make test` no longer builds the detectors.
A `go.work` file would have kept `go run ./experiments/NAME`, but it would also have mixed the modules' versions in the product's build. `experiments/run NAME` takes its place.

## Written more than once

| What | Library considered | Choice |
| --- | --- | --- |
| three readers of inotify's events | fsnotify sends events on a channel, so a reader can't know that it has all that happened before some instant. The checks of damaged files need that. | one package, `internal/inotify` |
| SCRAM's proofs, in two packages | xdg-go/scram logs in with a password. A port has only the client's key, which it recovers from a proof. | one copy, in `internal/password` |

Neither library was tried. The WAL's tail also uses inotify, but it reads no event's content, and was left alone.

`deadcode` found one function that nothing calls. A search for repeated runs of lines found one function that MySQL's engine had twice, and otherwise only imports and short likenesses.
The `*_other.go` files stay, since the Go client builds for macOS and Windows, and two of them are for other processors.
