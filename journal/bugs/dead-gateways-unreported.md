# With every gateway dead, status called the fleet healthy

## Found by

A model that ran a fleet as an operator would.

## How it showed

Both gateways were killed, so no client reached any shard. `status` said that all shards were healthy, and no alert fired.

## Cause

No agent watched a gateway, apart from its certificate every ten minutes.

## Fix

Each agent makes a TLS handshake with every listed gateway every 3 s, and reads the list again by itself, since a gateway is added with no restart. simdb's gateways are in no list and may serve only loopback, so they announce themselves instead.

Announcements alone would have called each gateway of 0.3 dead during an upgrade, and would not show that its port answers. A lease in a store would have made gateways depend on the stores, which they are built to outlast.

## Cost

An agent forgets a dead simdb gateway when it restarts, or after a day. It added 476 lines and removed 6, tests included.

## Test

`TestAListedGatewayIsDownOnceItStopsAnswering`, `TestAnAnnouncedGatewayIsMissedUnlessItSaidFarewell`, and the tests of the alert rules.
