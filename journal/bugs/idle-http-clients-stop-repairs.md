# Idle connections used up an agent's files

## Found by

An outside check under stress, by a model.

## How it showed

A health checker that leaked connections left agents unable to reach the replicas that they repaired.

## Cause

The HTTP port had no limit on connections. Nor had a store member's two ports.

## Fix

All three accept through `lobby.Listener`, which closes the oldest connection of the busiest source to make room. A store's connection leaves it once it has shown a certificate.

## Cost

An agent keeps 1,024 HTTP connections at most, or a quarter of its files.

## Test

`TestIdleConnectionsGetAQuarterOfTheFilesAtMost` and `TestAListenerKeepsOnlyTrustedConnectionsPastItsLimit`.
