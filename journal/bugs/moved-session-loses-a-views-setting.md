# A moved session lost a setting that a view's stored query made

Found by an outside check, by a model.

## How it showed

A view or a check calls `ts_stat`, `ts_rewrite` or `query_to_xml` with SQL that calls `set_config`. The setting was gone after a switchover, with no error.

## Cause

Stored expressions were searched only for `set_config` and `setseed` themselves.

## Fix

Stored expressions and operators are searched for every function that requests are searched for.

## Test

`TestMoves/doubtful_sessions`.

## Cost

No session moves in a database whose view, check or operator calls one of those.
