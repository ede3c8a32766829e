# On several machines, a lab's gateway had another machine's address

## Found by

A model, while rehearsing `drills/postgres-pooled.yaml` on eight machines.

## How it showed

With eleven gateways in a cell, the last could not listen, since a host had its port.

## Cause

The layout gave a gateway an address, and then moved it to a host's machine without changing that address. With as many gateways as machines the ports happened to agree, so a drill's clients reached a gateway of their cell, but mostly on another machine.
Every earlier figure for PostgreSQL on several machines therefore has one more hop than the drill meant.

## Fix

The address follows the machine.

## Test

`TestNoTwoPartsShareAPortOrCellsAMachine`.
