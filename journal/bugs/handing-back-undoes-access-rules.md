# Handing back admitted a role that had been shut out

## Found by

An outside check of earlier reports, by a model.

## How it showed

A server with its `pg_hba.conf` outside the data directory went back to that file, which lacked the edits since the adoption.

## Cause

Nothing recorded where the rules had come from.

## Fix

The adoption notes the file, and `release` refuses while the rules in force have changed and that file differs from them. For an earlier adoption it goes by `hba_file` in `adopted.conf`.

## Test

`TestAnAdoptionThatIsGivenUpHandsBackAPrimaryWithNoGuardAndTheRulesInForce`.
