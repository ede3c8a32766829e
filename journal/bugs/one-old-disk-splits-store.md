# One store member's old disk could leave a sound member on another history

## Found by

An outside check of the stores' procedures, by a model.

## How it showed

A member on an old image made a majority with one that had been away. The third then came back, and either answered no read or gave other values than they did. `status` counted it as up. No client's write was lost.

## Cause

Raft assumes that no disk goes back, and can't undo what the third had applied.

## Fix

Every 3 s a member compares its mark with another's. Agents reopen a store that has gone back, so the marks then differ. One that a majority contradicts sets its data aside, and joins anew (store/member/history.go).
One that answers no read [fails its probe](stalled-store-member-shown-up.md), so `status` names it and no drain counts on it. It [heals too](store-member-stays-on-another-history.md).

etcd's hash of all keys was not used. It is costly to repeat, and a false alarm would discard a sound member.

## Test

`TestAMemberWithAnotherHistorySetsItsDataAside` in internal/store/member.
