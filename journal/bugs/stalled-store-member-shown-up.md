# A store's member with a stalled disk was shown as up

## Found by

An outside check of the stores' upkeep, by a model.

## How it showed

`status` named no member as down, and a drain of another member's machine was allowed, which stopped the global store.

## Cause

The probe asked only whether the member believed that it had a leader, which one that is stuck does for ever.

## Fix

The probe also makes a linearizable read at that member, which it can answer only if it keeps up (store/etcd/members.go).

## Cost

A probe takes up to three more round trips.

## Test

`TestAMemberThatIsStuckFailsItsProbe` in internal/store/member.
