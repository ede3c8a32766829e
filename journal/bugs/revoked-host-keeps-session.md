# A revoked host kept its PostgreSQL session

## Found by

An outside check under stress, by a model.

## How it showed

A session opened with a host's certificate went on reading and deleting as a superuser after `init --revoke`.

## Cause

A certificate is checked only in the handshake, and the port followed only gateways' afterwards. A rebuild's tunnel did not follow its source's.

## Fix

The port follows every certificate that a session shows, and the tunnel that of its far end.

## Cost

A rebuild from a host that is revoked meanwhile fails, and is tried again.

## Test

`TestRevokingAHostEndsItsSessionsAtBothEnds`.
