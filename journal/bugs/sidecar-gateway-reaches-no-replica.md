# A gateway on loopback reached no other machine

## Found by

An outside check of the clients, by a model.

## How it showed

A PostgreSQL gateway at 127.0.0.1 failed every session with "invalid argument".

## Cause

A process at a loopback address made that the source of all its connections.

## Fix

It does so only toward loopback. The first fix missed the Go client's `SourceIP`, which a Redis gateway at 127.0.1.1 sets. A second outside check, by a model, found that.

## Cost

None.

## Test

`TestALoopbackSourceIsBoundOnlyTowardLoopback`.
