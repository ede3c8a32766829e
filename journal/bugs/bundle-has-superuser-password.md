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

It added about 150 lines, and removed 15.

## Tests

`TestABundleHoldsOnlyItsMachinesKeys`, `TestAVerifierAdmitsOnlyItsPassword`, and the runbook's scripts, which run from bundles.

## What was left

[A host saw the password at a login](host-learns-the-password.md).
