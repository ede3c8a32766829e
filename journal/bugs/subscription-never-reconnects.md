# A subscription whose connection fell silent never reconnected

## Found by

An outside check against PostgreSQL's source, by a model.

## How it showed

A plain subscriber had the next row after 58 s. The shard had not after 118 s, and was shown as healthy. A consumer that fell silent also kept its slot active.

## Cause

`wal_receiver_timeout` and `wal_sender_timeout` were fixed at 0 for the guard's local streams. Subscriptions and consumers use the same settings.

## Fix

Both are the operator's, with PostgreSQL's default of a minute. The guard's own sessions turn the second off, and its feed answers a receiver that asks for a sign of life.

## Cost

A consumer that says nothing for a minute is disconnected, as on a plain server.

## Test

`TestSilenceEndsASubscriptionsStreamsAndNotTheGuards`.
