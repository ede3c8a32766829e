# A switchover went to a standby that was shown as unusable

## Found by

A lead from an outside check, by a model.

## How it showed

`switchover --to` planned to promote a standby whose new sessions failed.

## Cause

That only ranked a member lower, which does nothing when one is named.

## Fix

A move that can wait is refused, with the standby's own error. A failover still takes such a member if there is no better.

## Test

`TestNoSwitchoverGoesToAnUnusableMember`.
