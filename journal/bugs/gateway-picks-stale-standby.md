# The gateway gave readers a standby that was far behind

## Found by

An outside check of the gateway, by a model.

## How it showed

New read sessions were 20 s behind while another standby was current. The standby's replay was held up, or it was cut off.

## Cause

The gateway chose a standby by its cell alone.

## Fix

A standby refuses a gateway's new session, and ends an open one at its next transaction, unless it can show that it is within `--max-staleness`. [One more way](standby-chain-reads-stale.md) to pass for current was closed later.

## Cost

A shard with no primary for longer than the bound takes no readers. A session at a replica's own port has no bound.

## Test

`TestGateway/stale_standby`.
