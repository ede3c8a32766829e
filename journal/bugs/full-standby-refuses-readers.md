# The gateway gave readers a standby that had no connection left

## Found by

An outside check of the gateway, by a model.

## How it showed

Readers were refused while another standby had room.

## Cause

A server refuses an ordinary role only after its password, when the gateway has settled on it.

## Fix

The port counts its server's connections first, and the gateway tries the other standbys.

The count was not enough. `TestGateway/full_standby` failed once in CI with the server's own refusal at the 96th reader: the count had seen one place left, and something took it before the login. The test's
readers come one at a time, so that was one of the guard's short sessions. The port now leaves three places for those. Readers that log in at the same instant can still meet the server's refusal, since a backend is counted only once it has logged in.

## Cost

One more query for each login on a standby.

## Test

`TestGateway/full_standby`.
