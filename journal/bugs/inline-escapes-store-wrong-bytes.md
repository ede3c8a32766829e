# Inline commands stored other bytes than were sent

## Found by

An outside check of the clients, by a model.

## How it showed

Through `redis-cli --pipe`, `\xc3` in double quotes was stored as `xc3`, and `\n` in single quotes as a line feed. Both were acknowledged.

## Cause

The library that split inline commands has its own rules for quotes.

## Fix

internal/command/inline.go follows the rules of Redis.

## Cost

A line with a stray quote inside a word is refused, as in Redis.

## Test

`TestInlineCommandsAreSplitAsRedisDoes`.
