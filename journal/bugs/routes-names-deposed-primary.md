# `routes` named a deposed primary, with no warning

## Found by

An outside check of the clients, by a model.

## How it showed

With the primary's cell cut off from the others, 10 of 30 runs named the old primary, 10 s after the failover.

## Cause

The command took any one agent's list, and the answer did not say that the agent was out of touch.

## Fix

An answer now says whether its agent reaches the global store. `Router.List` then looks for one that does, and `routes` warns if there is none. The Go client moves on from such an agent.

## Cost

While no agent reaches the global store and one is silent, `routes` takes 2 s longer. An agent of 0.2 never calls itself stale here.

## Test

`TestRoutesComeFromAnAgentInTouchOrAreCalledStale` in client, and the runbook's script global-store-down.txt.
