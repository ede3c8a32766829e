# A gateway that was stopped is called dead

Found by an outside check, by a model.

## How it showed

A simdb gateway was stopped, and all agents were restarted at once. `status` said that it had fallen silent.

## Cause

A regression from 1eb93d0a. Agents store their gateways every 2 s, and not as they end, so the farewell was lost. That change was kept, since before it a dead gateway went unreported.

## Fix

An agent also stores the gateways as it stops.

A farewell that no agent hears is still lost. A gateway may write to no store, so an agent that starts later has the same evidence of one that was stopped as of one that died.
It reports both, since a death that goes unreported is worse.

## Test

`TestAnAgentThatStopsStoresItsLastWordOfTheGateways`. `cases/open/gateway-stopped-with-no-agent-is-called-dead` shows what is left.

## Cost

An agent's exit can take one more write to its cell's store.
