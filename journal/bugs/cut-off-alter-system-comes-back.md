# An `ALTER SYSTEM` that a failover had lost came back, and undid a reset

## Found by

A tester, a model.

## How it showed

It reached a primary that was cut off. The next primary acknowledged a reset of that setting. Once the first led again, the value was in force.

## Cause

A rewind keeps the replica's file of overrides, and a reset that changes no file leaves no note.

## Fix

A primary stores its overrides at the start of its term, and at each acknowledged `ALTER SYSTEM`. What differs at the term's end is dropped when it next takes over from another, unless the note has that setting, or it is each machine's own.

## Test

`TestAnAlterSystemThatAFailoverLostDoesNotComeBack`, and the case of this name.

## Cost

One more synced file at each promotion. The value still applies while that replica is a standby. It also dropped [edits of a stopped primary's file](edit-of-a-stopped-primary-is-dropped.md) at first.
