# One host's key read any shard

## Found by

The manual, which admitted it. The case was written by a model.

## How it showed

A session with the key of a host that had no replica of the shard read a table, although `pg_hba.conf` refused every client. By reading, the same key could fetch or copy any shard,
acknowledge in any member's name, register itself as any member's replacement, answer for any server, and read every spec in its cell's store.

## Cause

Every check went by a certificate's role, and none by its name.

## Options

| Admit only a host that | Result |
| --- | --- |
| has fetched from this primary | Any host may fetch as an observer, and a fetch carries the data itself. |
| has a replica registered for the shard | Hosts write their own registrations. A primary reads no store, either. |
| the record names | Observers and replacements are copied before any record names them, also while the global store is down. |
| an agent introduces | A replica that restarts would refuse its observers until an agent could reach it. |
| the record names, or that shows a signed placement | Chosen. It needs no store and no agent. |

## Fix

internal/placement has the rules. Whoever places a replica signs that, and a replica that is refused shows the signature once and asks again, so no request of the write path grew.
Agents and `apply` ignore unsigned registrations that no record names, and agents take no record from a replica of another shard. Callers check the server's name. The stores limit a host's reads.

A replica of 0.3 can show nothing, and a host could claim to be one. So the checks are a property of the shard. `apply` gives it to new shards, and to older ones once every agent,
host and observer is upgraded and it has signed their placements. Marking new certificates instead would have left fleets with their own authority unprotected.

A placement for joining ends with the record that settles it. An observer's [ends only if an `apply` retires it](retired-observer-reads-its-shard.md).

## Cost

About 620 lines were added, and 40 removed. A registration grows by about 750 bytes, most of it the signer's certificate. Agents check a signature only for replicas outside the cohort, once.

## Test

internal/lab/sim/callers_test.go, internal/plan/endorse_test.go, and `TestAHostReadsNoSpecOrRecord` in internal/store/member. Every simulated shard now checks its callers.
