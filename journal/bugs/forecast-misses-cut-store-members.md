# `status --if-lost` does not see that two members of a store are cut from each other (open)

## Found by

An outside check of upkeep, by a model.

## How it showed

The global store's two followers could not reach each other, and both reached the leader. The forecast for the leader's cell did not name the store, which stopped when that member was killed. No write is at risk, but failovers wait.

## Cause

A member counts as up if it keeps up with its leader. Nobody asks which other members it reaches.

## Why it stays

No fix has been built. The members' comparison of marks knows whom it can't reach, but only as of several seconds ago, so forecasts would be wrong after each cut had healed.
Raft's open streams at the peer port would be current. They would have to be carried through the probe and the agents' digests to the forecast and the drain's check.

## Test

cases/open/forecast-misses-cut-store-members, which is expected to fail.
