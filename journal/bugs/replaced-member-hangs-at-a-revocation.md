# A replaced store member hung or crashed when a peer was revoked

## Found by

A model, from the Kubernetes lab, where some members took 15 s to restart after their nodes had been replaced.

## How it showed

A member that had joined a running store, and had not restarted since, did not end on `SIGTERM` after a revocation. Its stacks showed `vetPeers` stuck in etcd's `CutPeer`.
From then on it would never have taken that peer back, nor cut another off.

## Cause

Such a member has a second link to each peer. etcd cuts that link by stopping it, and mends it by starting it, with no regard to its state.
`vetPeers` mended peers that had not been cut, after which a cut waits for ever. It also cut a peer again at each try, which by etcd's source closes a closed channel.

## Fix

The member notes which peers are cut, and tells etcd only of a change. It mends them as it stops the server, which would otherwise stop those links twice.

## Test

`TestAReplacedMemberOutlastsItsPeersRevocation`, which hangs without the fix.

## Cost

A revoked peer may get a raft message in the instant between that mending and the stop, over a connection that was open already.
