# A moved session's fractional setting was rounded

## Found by

A tester, a model.

## How it showed

`pg_trgm.similarity_threshold = 0.6666666` came back as 0.666667, and a search found one row of two.

## Cause

The server shows such a setting with six digits, so the comparison after the move agreed too.

## Fix

A session that has set an extension's fractional setting is ended at a move, unless it has spelled out just the value that is shown.
The first try ended every such session, which broke a plain `set_limit(0.9)`. A computed value that rounds to one which the session also spelled out still passes.
The server's own fractional settings steer only plans, costs and logging, and still move.

## Test

`TestMoves/doubtful_sessions`, and the case of this name, which failed without the fix.

## Cost

Such a session gets `57P01` at a move.
