# Nobody could end a prepared transaction that had locked `pg_shdescription`

## Found by

A tester, a model.

## How it showed

After a failover every login got `55P03`, even a superuser's.

## Cause

That catalog has the shard's access rules, which a new primary must read before it admits anyone.

## Fix

While a lock hides them, a superuser at a loopback address is judged by the replica's own rules and the last that it read. Others are told why they are refused.

## What failed, and wrong guesses

To admit everyone by the last rules that were read would let in a client that the last primary had just barred.

## Test

`TestALocalSuperuserCanEndAPreparedTransactionThatHidesTheAccessRules`, and the case of this name.

## Cost

Other clients still wait for that superuser. A rule against local superusers that the replica never read does not apply meanwhile.
