# A cut-off agent keeps a gateway from asking the replicas

Found by an outside check, by a model.

## How it showed

A gateway reached every replica but only one agent, which was cut off with the hung primary. It still kept a session there 30 s later.

## Cause

`client/follow.go` counts a stale answer as word from an agent.

## Fix

Only an agent that is in touch with the global store counts. In the case that showed it, the session now ends after 3.4 s.

## Test

`TestARouterThatHearsOnlyFromAnAgentThatIsCutOffAsksTheReplicas`.

## Cost

While the global store is down, a gateway asks the replicas of up to 32 shards a second, as it does when no agent answers.
