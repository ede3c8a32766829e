# Every host had the superuser's password

## Found by

An outside reading of the bundles, then a login with the file from a machine that had no replica of the shard.

## Cause

A replica needs the password twice: simdb checks clients against it, and PostgreSQL gives it to a new cluster. So it was in each host's bundle, and the default rules admit it from anywhere.

## Fix

Both uses need only a SCRAM verifier. `initdb` stores one as it is, and simdb derives the same from what a client sends, once, and then remembers a digest.

| Choice | Why |
| --- | --- |
| A file of its own, `password.verifier` | If the verifier took the place of `password`, a 0.3 replica that restarted after the bundle was copied would take it for the password. |
| A salt for each machine | A server that holds the stored key learns the client key from any login. With one salt for the fleet, that would open every shard. It still opens those that the same machine made. |
| `password` is used only where there is no verifier | Labs run from the operator's directory, and an upgraded machine has its old bundle. At first `password` won. An outside check found that copying a new bundle leaves the old file, so a change of password then did nothing. |

A session that shows a host's certificate passes `pg_hba.conf`, so it may now log in only as the guard's role, whose password is the shard's own.

simdb's protocol sends the password itself, so a simdb replica still sees it at a login. docs/security.md says so.

It added about 150 lines, and removed 15.

## Tests

`TestABundleHoldsOnlyItsMachinesKeys`, `TestAVerifierAdmitsOnlyItsPassword`, and the runbook's scripts, which run from bundles.

## What is left: a host sees the password at a login

`cases/open/host-learns-the-password` is expected to fail. No fix was made, for these reasons:

- A Redis client sends `AUTH` with the password itself, and may connect to a replica's port. MySQL's and PostgreSQL's servers choose the method, and a stock client sends the password to one that asks.
  So a host that is broken into gets whatever those clients hold, and no change to cellmend prevents it.
- The simdb gateway and Go client could answer a challenge instead. But released replicas know only `AUTH`, and any host can claim to be one, so that needs a last step in an upgrade, as placements did.
- A password for each shard would bound the harm. But the documented login at every port is the fleet's, and would stop working.
