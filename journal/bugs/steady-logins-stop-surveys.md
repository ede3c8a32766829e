# Steady logins kept idle sessions from moving

## Found by

A model that had not written the code, while reading it. It was shown in a unit test, and not on real programs.

## Cause

A gateway surveys no session of a shard for a second after eight logins have waited for it at once. That was meant for the storm after a failover.
Clients that connect for each request can keep it so all day. No other session's state was then read, so none without a pool could outlast its primary.

## Fix

The pause ends after 30 s, however long the logins go on.
