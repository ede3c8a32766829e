# Checks of `8f1f307b`, and of the fixes after it

Every tester was a model that had written none of the code. The hypervisor often withheld half of the processors' time, so no tester judged a time limit.
[The last check](last-check-0.4.md) has its own entry, and each bug has its file in bugs/.

| Part | Finds | What held |
| --- | --- | --- |
| A record on three engines, with pauses and wrong clocks | 5: three in holds, and two false reports | None of 47,887 acknowledged writes was lost, and the replicas' rows agreed. |
| MySQL's clients and tools | 7, of which three lost rows or left replicas different | A roll from 92c9a090, six backups under DDL, and an interrupted `adopt`. |
| PostgreSQL's tools | 3, each a loss or a wrong answer | 13 promotions and 11 moves back, most with kills. Upgrades from 92c9a090 and 0.3. |
| Earlier fixes | 4, mostly regressions | 12 changes of primary under XA load, and 16 amid `ALTER SYSTEM`. |
| The new fixes, outside MySQL | 5, of which four were regressions | Eight restores to a time, and 16 kills among 7,990 prepared transactions. |
| The new fixes to MySQL | 5, of which three were regressions | Four releases, and two rolls from 8.4 to 9. |
| The last fixes | 1, by reading | The check of page images raised no false alarm in about 12,300 statements. |

Two fixes were undone, since their testers found that they stopped ordinary use: the memory limit of a simdb observer, and the refusal of writes after computed text on MySQL.

No tester tried the fixes for `UPDATE (a JOIN b)`, far lag, a term's age, `exec` on a subscriber, confined archiving or `apply --retire` during an adoption.
Epochs for each region, timelines after a missed promotion, and two fixes to restores were only read. The check of page images is on the path of commits, and was [timed only at a fixed rate](cost-of-fixes-0.4.md).

## Leads

- On PostgreSQL 18, `switchover --to` promoted a standby that had been rebuilt 7 s earlier. Its server restarted, and the shard took no writes for 13 s. That was seen once.
- A PostgreSQL shard stayed degraded with no open fault for 66 s, until its load stopped. That was seen once.
- A term was missing from `cellmend history` in one run with two cut-off regions.
- MySQL's `backup` ignores declared settings, and a killed one may leave a clone in `run/`. `DISCARD TABLESPACE` is accepted, though `IMPORT` is not.
- `apply` refuses `cp -p` as an archive command, and the manual does not say that flags are barred.

## Tests that failed on starved cores

The load average was 130 to 500 on 32 cores. None of these was traced.

- `TestRunbook`: commands got no answer from their agents in time.
- `TestAnOverloadedShardRefusesTheExcessAtOnceAndAppliesTheRest` and `TestAnIdlePortAnswersEveryReadOfAPipelineWithLongValues`, under the race detector.
- `TestAnAlterBesideAGrantHoldsNothingUp`, in 2 of 32 runs on MySQL 9.
- The `upgrade` drill on PostgreSQL, in 8 of 9 runs of `e8f11aec`, while the hypervisor withheld up to three quarters of the processors' time. Most ran out of the drill's 55 s, and some broke P1.
  The ninth, from 92c9a090, had 16 cores to itself and passed, as `286aeb7a` had there. None from 0.3 passed on that commit.
