# A failover that had worked exited 1

## Found by

An outside check of the core, by a model, under load on PostgreSQL.

## How it showed

"term N is committed, but ... token is stale". A script that tried again ordered a second failover.

## Cause

The new primary's own cell had sent it the record first, under a higher token. The command then looked once, and gave up if the promotion was still under way.

## Fix

After that refusal it waits for the promotion as long as it would have for its own announcement (repair/termchange.go).

## Test

`TestCommandSucceedsIfACellTakesItsAnnouncementOver` in internal/lab/sim.
