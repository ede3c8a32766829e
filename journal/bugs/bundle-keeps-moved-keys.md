# A bundle kept the keys of parts that had moved

## Found by

An outside check under stress, by a model.

## How it showed

After an edit of the layout and a second `init --bundles`, two bundles still had an agent's key and a global store member's.

## Cause

`WriteBundles` only added files.

## Fix

It takes out the keys, certificates and secrets that a machine no longer needs, and the bundles of machines that are gone. It leaves the operator's own files, and names the holders to revoke.

## Cost

None. It does not revoke by itself, since the part may still be running at its old place.

## Test

`TestInitTakesMovedKeysOutOfEarlierBundles` in cmd/cellmend.
