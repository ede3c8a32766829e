# A renewal that was read before it was valid was never used

## Found by

An outside check under stress, by a model.

## How it showed

A certificate began 5 s after it was copied in. A handshake in between made the host keep the old one until it ran out.

## Cause

The files were stamped as read although the read had failed.

## Fix

A failed read is tried again at each handshake.

## Cost

Handshakes read the files while they are unusable.

## Test

`TestARenewalThatIsNotYetValidIsUsedOnceItIs` in internal/pki.
