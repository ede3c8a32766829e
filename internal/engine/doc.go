// Package engine is the contract between a replica's guard and its database: what an Engine must do,
// what it reports as its State, and what it may ask of the guard through the Gate.
//
// It holds no logic and names no database. docs/engines.md is the guide to adding one, package
// enginetest checks an implementation, and package kind tells the control plane that it exists.
//
// # Rules that are easy to miss
//
// About the log:
//
//   - Indexes need not be consecutive. The guard cuts at a term's first index minus one, so that must be the end of an entry. If
//     indexes count bytes, set SpareRest, or every follower syncs for every commit.
//   - Read gives whole entries. One may have up to 2 GiB, and the guard sends it in parts.
//   - The engine opens as a follower, whatever it was before. Until Commit covers its log, it may hold entries that will be lost.
//   - Lead may take seconds, and may fail. Suspend may simply call Yield.
//   - A copy must not wait for a write quorum, since its receiver may be the only follower.
//   - To start a shard from existing data, report its size in DataBytes while the log is empty. Bootstrap then calls Seed there.
//
// About the [State]:
//
//   - Report Applied as 0 while the database is not running, and set Backlogged while Lead would first have much to apply. Agents
//     then choose another primary if they can.
//   - Set Opened to the term once a new client could log in and commit, and call Changed. Until then the shard is reported as
//     down.
//   - Raise Recovered while a recovery advances, and set ApplyWaits while applying waits by a user's choice. Otherwise the
//     replica looks stalled.
//   - Put what only a person can mend in Alerts. Put anything else that is wrong in Settings.Drifted, and the replica gets a
//     Configure.
//   - The engine must be able to end the condition [Unready] with no write quorum.
//   - An engine that reports [Damaged] must be a [FileKeeper], and must never replace the files unasked.
//
// About reads, for all of which an engine with a port can use packages readgate and freshness:
//
//   - Call ConfirmRead before a primary answers a read. An engine whose log can have a long backlog calls ConfirmTerm instead.
//     Those calls may overlap, which pays where Distance is a millisecond or more.
//   - If the engine sets Leases, no later term is committed within Lease of the call of its last ConfirmRead.
//   - Where ReadsOnLease is true, a read needs no call before the time that AwaitLease gives.
//   - Before a follower answers a read that has a bound on its staleness, call ConfirmFresh with the index that it had applied
//     when the request came.
package engine
