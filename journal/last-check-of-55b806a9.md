# The last check, of `55b806a9`

No acknowledged write was lost and no wrong answer was seen in four runs. One rule broke once, on PostgreSQL: a login at the gateway was refused during a failover.

## Method

The programs were built unchanged from 55b806a9. Each run used `record/rows.py`, on eight cores of a shared virtual machine, with the lab in memory, PostgreSQL 15 and MySQL 8.4.
Three runs had two faults at once for 150 s, and the fourth had one at a time for 180 s. Faults were dealt from all the ordinary kinds except `short_of_processors`.
`record/check.py` and `record/audit.py` judged each record. No run was repeated or left out.

| Engine | Seed | Faults | Acknowledged | Refused | Unknown | Stolen processor time | Rules broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| MySQL | 90417 | 64 of 36 kinds, two at once | 24,057 | 1,225 | 173 | 10.5% | 0 of 32 |
| PostgreSQL | 90523 | 52 of 32 kinds, two at once | 29,633 | 569 | 79 | 1.3% | 1 of 44 |
| simdb | 90631 | 66 of 33 kinds, two at once | 149,369 | 3,781 | 680 | 15.4% | 0 of 29 |
| MySQL | 90749 | 29 of 29 kinds, one at a time | 36,674 | 1,671 | 97 | 9.1% | 0 of 41 |

The counts of writes and rules are those of `check.py`, and only rules that had something to judge are counted. Faults include operators' commands.
`audit.py` found nothing in any record. Every fleet ended healthy, and each shard's replicas had the same rows.
One of simdb's 66 faults, a `restore_store`, did not happen, since the other fault had the global store down as it tried to take its snapshot.

## The broken rule

`gateway_waits_for_its_shard` (GW-2, GW-5) broke for 1 of 446 logins on PostgreSQL. The login began 21 ms after the command to freeze its shard's primary began, and 36 ms before that returned.
After 1.4 s, just as the new primary was announced, it got `57P03`, "the replica was lost or took another role during the login: connect again". It should have waited. Logins 50 ms later succeeded.

The message and the timing fit the [known issue](../docs/known-issues.md) `gateway-login-cut-after-its-challenge`: once a server has sent its challenge for the password, the gateway can't begin the login again at another.
The record does not show how far this login had come, so that cause is likely but not proven. No data was at stake.

## Not judged

- The timed rules, such as P1's 30 s, on PostgreSQL and simdb. They need one fault at a time, as do the faults that run only alone.
- Regions, backups and restores, upgrades, `reads: lease`, interrupted large copies, and the removal of hosts and shards.
- For want of a case in the record: which replica leads (CORE-16) on PostgreSQL; drains (OP-10) on simdb; drains, rolls (OP-12) and `status --if-lost` (MON-5) in the fourth run.
- The kinds of fault that a run's deck did not reach, and `short_of_processors`.
- PostgreSQL 18, MySQL 9, real disks, and the promises that [no rule judges](../record/promises.md#promises-that-no-rule-judges).
- The checkers themselves: neither `doctor.py` nor `audit.py --doctor` was run on these records.

## The change to the checker

Since ec22b1a9, `record/check.py` has one change, and it only makes it stricter. `one_index_has_one_digest` excuses two digests at one index if a fork lies between them.
The excuse now also needs their terms to differ. That is one more condition on an exemption, so all that was reported before still is. Nothing else in `record/` changed.
This is from reading the change: these runs had no fork, so it made no difference to them.
