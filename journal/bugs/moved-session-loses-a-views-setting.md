# A moved session loses a setting that a view's stored query made

## Found by

A tester, a model.

## How it showed

A view or a check calls `ts_stat`, `ts_rewrite` or `query_to_xml` with SQL that calls `set_config`. The setting is gone after a switchover, with no error.

## Cause

Stored expressions are searched only for `set_config` and `setseed` themselves.

## Fix

Not attempted.

## Test

`cases/open/moved-session-loses-a-views-setting` is expected to fail.

## Cost

None yet.
