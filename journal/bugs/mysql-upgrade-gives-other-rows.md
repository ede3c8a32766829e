# A MySQL 9 follower of 8.4 computes another stored value

## Found by

A tester, a model.

## How it showed

A generated `FLOAT` of `id/3` was 0.333333333 on the primary, and 0.3333 after a switchover to a follower on 9.6.

## Cause

Followers compute generated columns again, and the two versions divide to another precision.

## Fix

Not attempted.

## Test

`cases/open/mysql-upgrade-gives-other-rows` is expected to fail.

## Cost

None yet.
