# An agent of 0.2 made a planned move that an upgraded one would have refused

This is how 0.3 stood. [Peers of 0.2 are now refused](../protocol-level.md), so the code for them is gone, with the tests that this page names.

## Found by

An outside check of the operator's tools, by a model.

## How it showed

In an upgrade a machine at a time, the primary's machine had been upgraded, as the changelog asked. A switchover then lost a logical slot and emptied an unlogged table, with no word (2 of 2). So did a drain.

## Cause

[The check](old-primarys-slots-left-behind.md) is made by the agent that changes the term. The command went to whichever agent answered first, and the documents did not name that condition.

## Fix

An agent's greeting has its version. A switchover, a rebalance's too, goes to an agent of 0.2 only if no upgraded one is ready and reaches the global store.

## Still open

A drain, and so a roll, is a standing order, which any agent carries out. One of 0.2 can't be told to leave it to another, and loses what it lost on 0.2.
Refusing each drain while such an agent runs was rejected, and not tried: it would stop every upgrade that drains a machine first, with slots or without.
The upgrade's steps now ask for every agent to be upgraded first. The case is `old-agent-drains-old-slots`.

## Cost

The greeting has one more field. While only agents of 0.2 have answered, a switchover waits up to 2 s for those that are silent.

## Test

`TestSwitchoverGoesToAnUpgradedAgentThoughAnOldOneIsNearer`, and the case's mode `switchover`.

## Since 0.4

This fix and its tests are deleted. A part older than 0.3 is [refused](../protocol-level.md) instead, which also closes the cases that it left open.
