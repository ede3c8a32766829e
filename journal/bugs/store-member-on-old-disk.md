# A store's member on an older disk panicked at every start

## Found by

A public report about etcd (issue 13509), which a model then tried on this project.

## How it showed

A member whose disk was restored from an image panicked in raft at 8 of 8 starts, with no advice. Nothing was lost.

## Cause

The leader's heartbeat names entries that the member had acknowledged, and raft panics if its log lacks them. Only an empty disk was handled.

## Fix

A hook on etcd's logger takes that one panic (store/member/olddisk.go). The member sets its data aside and exits with a message. At its next start it has no data, so it joins under a new identity.
Going on in the same process was not tried, since etcd's server can't be stopped once raft's goroutine has ended.

## Cost

It leans on the words of raft's message, which the test pins. A member whose leader has never heard from it is not noticed, and just catches up, as in plain etcd.

## Test

`TestAMemberOnAnOlderDiskCatchesUp` in internal/store/member.

## If no leader remembers it

A member on an old disk votes if the leader is lost at the same time, and the store then loses the writes that only those two had. To keep a rebooted member from voting until all
are present would stop a store for good after any power cut from which one member does not return. So it is left to vote, and the loss is treated as a restore:
agents, cells and hosts each remember the store's latest write, and the store is reopened and refilled. `TestAStoreThatAMembersOlderDiskTakesBackIsReopenedAndRefilled` shows that.

That failed when all who remembered the write were off: [a term was committed twice](term-committed-twice.md), and such a member no longer votes unnoticed.
