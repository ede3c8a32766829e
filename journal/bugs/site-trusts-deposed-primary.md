# A site that reached only a deposed primary was shown as up to date

## Found by

An outside check, by a model.

## How it showed

Its lag stayed 0 for 30 s while another primary took writes. The promotion then showed a time after writes that it lost.

## Cause

Contact with a primary counted as freshness, whether or not that had a write quorum. And a replica that had never been level counted from when it first heard its primary.

## Fix

A follower is level only by the word of a primary that has its quorum, and only while its log is known to be a prefix of that primary's. A promotion's time comes from the horizons that bounded reads use.
A replica that has none says so, and the table then says that any amount may be lost.

## Cost

A replica that has restarted since its region was lost can't say how far behind it is.

## Test

`TestASiteIsNotLevelWithAPrimaryThatHasNoQuorum`.
