# The gateway gave readers a standby that had no connection left

## Found by

An outside check of the gateway, by a model.

## How it showed

Readers were refused while another standby had room.

## Cause

A server refuses an ordinary role only after its password, when the gateway has settled on it.

## Fix

The port counts its server's connections first, and the gateway tries the other standbys.

## Cost

One more query for each login on a standby.

## Test

`TestGateway/full_standby`.
