# A restarted agent showed "3 of 3 gateways up", with a fourth dead

## Found by

An outside check of the dashboard, by a model.

## How it showed

A cell was killed, and another cell's agent restarted. It no longer listed the dead gateway. An agent in a cell that was cut off called the other cells' working gateways down.

## Cause

Each agent went only by the beats that it had heard in its present run.

## Fix

Agents pass on their last word of each gateway with their digests, farewells included, and the newest wins. Each also stores its list in its cell's store, for when all restart at once.
An agent that reaches neither the global store nor most cells calls the other cells' silent gateways unknown. So is any gateway with no word for 5 s, until it counts as down.

## Cost

One more key for each agent in its cell's store, written when a gateway changes its state and once an hour.
A gateway that is stopped while every agent is down is reported as dead. A dead one is still dropped after a day, since nothing else says that it was retired.

## Test

`TestTheNewestWordOfAGatewayWinsAmongAgents` and `TestAListedGatewayIsUpWhileAnotherAgentReachesIt` in internal/console/gateways.
`TestADeadGatewayIsRememberedThoughEveryAgentRestarts` and `TestACellThatIsCutOffCallsNoOtherCellsGatewayDown` in internal/console.
