# Rolling, rebalancing and removing

Routine work took a command for each shard or host. The options below were weighed by argument, and only the chosen ones were built.

## Where a roll keeps its place

| Option | Why not |
| --- | --- |
| a job that an agent runs | agents keep nothing, and would need a new stored format, a lock and a takeover for it |
| a file beside the configuration | it could be resumed only from that machine |
| each process's uptime | a host whose command had not run would look done after any crash |
| the reasons of its own drains | chosen. A hold is in every store already, and so is its release. One that is in force also keeps a second roll out. |

A host that someone else has drained keeps that drain, so the roll can't mark it, and does it again on `--resume`.

## Evening out primaries

Moving a primary only to a host that leads two fewer can stall, when the fullest host shares no shard with the emptiest. So that rule runs first, since it is linear, and
a search for chains of moves finishes. A test compares the result with every possible choice on small fleets.

## Removing

Agents put back whatever a store seems to have lost, so deleting a key removes nothing. A removed host is therefore marked, in its own key, which it overwrites if it starts again.

A flag in a removed shard's spec would not do: a host retires a replica only under a record with no place for it. So a removal is one more term, whose record has no
members and the highest generation. The existing fault `surplus` does the rest, and no spec can bring the shard back.

## Certificates

Noting the certificates seen in handshakes would cost nothing, but connections between parts stay open for weeks, so the alert would outlast a renewal. Agents make a new connection instead.
