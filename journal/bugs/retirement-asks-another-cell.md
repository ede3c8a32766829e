# A retirement could send its order to another cell, and leave a shard degraded

## Found by

A model that had not written the code, with [the recorder](../../record/README.md), on MySQL. It does not depend on the engine.

## Cause

A report lists no host of a cell whose agents have no current view. `retire --at-once` took its host's absence for its stop, and then looked the host's cell up in that report.
It found none, so it asked any agent, which answered `shard s0002 has no replica "s0002-a1" in cell c`. The host's key had ended, and agents do not replace a drained host's replicas,
so the shard stayed degraded until the command was run again. `remove` and a plain `retire` read reports in the same way.

## Fix

Those commands wait until a report has their host's cell.

## Test

`TestRunbook/hosts/2-retire-unseen`, in cmd/cellmend.
