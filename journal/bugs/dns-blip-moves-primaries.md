# A silent name server moved primaries and stopped commands

## Found by

An outside check under stress, by a model.

## How it showed

A name server's silence of 5 s got sound primaries replaced for a closed port. With the first of two down, every command said that no agent answered.

## Cause

Each dial looked its name up inside its own short timeout, and a failed lookup counted against the port.

## Fix

`mtls.TCP` remembers each name's addresses, and refreshes them beside the dials. A try that fails for a lookup, or for want of files, is no evidence. Commands look the agents up before they start their clock.

## Cost

For as long as the name servers are silent, a name that has moved is dialled at its old address. etcd's own connections between members still look names up each time.

## Test

`TestASlowOrSilentNameServerHoldsUpOnlyTheFirstDial` and `TestAPortThatCouldNotBeTriedIsNotCalledClosed`.
