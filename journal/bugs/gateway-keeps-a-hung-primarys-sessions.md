# A gateway kept a hung primary's sessions while some agents hung too

## Found by

An outside check, by a model.

## How it showed

A primary and five of six agents were frozen. About half of ten gateways still kept their sessions there 2 s after the next primary's first write.

## Cause

A gateway can't tell a hung primary from a long statement, so its open sessions depend on news from agents. It followed three of them, and took 7 s to give one up.
A gateway that could reach no agent heard nothing until a new session had to wait.

## Fix

The router, which both engines' gateways and `routes --watch` share, follows every agent. If none has answered for 3 s, it also asks the replicas of the shards that it has been asked about, 32 shards a second.

## Cost

Each agent sends each gateway the routes once, and then every change. A gateway already had a connection to each.

## Tests

`TestARouterHearsFromAnyAgentWithoutFirstGivingUpOnAnother`, `TestARouterThatHearsFromNoAgentAsksTheReplicasOfShardsInUse`, and cases/fixed/gateway-keeps-a-hung-primarys-sessions.
