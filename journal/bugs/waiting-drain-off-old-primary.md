# A drain that waited on a primary of 0.2 went ahead when the upgraded follower restarted

This is how 0.3 stood. [Peers of 0.2 are now refused](../protocol-level.md), so the code for them is gone, with the tests that this page names.

## Found by

An outside check of the operator's tools, by a model.

## How it showed

The drain waited for a logical slot and an unlogged table. The one upgraded follower was killed, the primary moved at once, and both were lost.

## Cause

A follower that was silent, starting or unable to look was taken to have found nothing. A drain is tried several times a second, so it found that gap.

## Fix

A follower says when it is unsure, and the move needs one that is sure. With no upgraded follower in sight, it waits while any member is silent, since that one may be.

## Cost

A planned move off a PostgreSQL primary of 0.2 waits while a member is down and no other has been upgraded. `failover` does not.

## Test

`TestAFollowerThatIsSilentOrUnsureDoesNotConsentForAnOldPrimary` and `TestAStandbyIsUnsureUntilItHasListedItsPrimarysSlots`.

## Since 0.4

This fix and its tests are deleted. A part older than 0.3 is [refused](../protocol-level.md) instead.
