# An ordered failover was undone when the new primary had a backlog

## Found by

A model that had not written the code.

## How it showed

`cellmend failover` was run just after an `UPDATE` of 250,000 rows on MySQL. It named the new primary, and 5 s later the term was back with the one that the operator had deposed.

## Cause

`primary-still-applying` gives the term to a member that has applied the whole log. A primary that was deposed while it ran is always such a member.

## Fix

The fault leaves alone a term that `failover` or `switchover` has begun. Writes then wait until the new primary has applied its log, as they did before that fault was added.
