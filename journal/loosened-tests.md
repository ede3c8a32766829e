# The tests that had been loosened

An outside check, by a model, listed the tests and checkers that asked less than they had, or should. Another model, which wrote none of them, went through that list.
[The earlier review](changed-tests-0.4.md) says how each came about.

## Strict again

| What asked less | Now |
| --- | --- |
| The test of half a copy from an archive script of 0.3 was gone. | It is back, as `TestHalfACopyThatADeadPrimaryLeftInTheArchiveIsCompleted`. What remains is the case `upgrade-leaves-half-a-compressed-segment`. |
| The case of a recent MySQL table file was gone. | `cases/fixed/mysql-old-file-in-place-is-promoted` and `TestAFileThatIsPutBackIsDamage` cover it. |
| The drills excused all of a promoted shard's writes from 3 s before its region's loss. | They excuse only what the command said that it might lose. The simulation asks no P3 of the lost region, and rightly: the promise leaves that out. |
| The recorder judged no consumer, subscription or pipeline in a shard that had forked. | It judges them from one fork to the next. |
| The test of a deposed primary's answers had lost its temporary table. | `TestADeposedPrimaryAcknowledgesNoWriteToATemporaryTable` has a pair of servers to itself. |
| `TestWaiverTakesNoFormerMemberBack` took any error. | It takes only the want of a write quorum. |
| `TestPassingOverTransactionsCountsAsAPromotionsProgress` supplied its own counter. | It calls the promotion's own step. |
| 92c9a090, which lets no fork carry a file that is being sealed, had no test. | `TestNoChildKeepsAFileOpenOnceItIsSealed` failed 20 runs of 20 without the lock. |
| Seeds left the list of failing ones when the timing changed. | Ten such seeds were run in twelve timings each. 20082906, 20334845 and 840000172 still failed in one or two, so they are the case `simulated-histories-fail-in-other-timings`. 832005684, of which the oracle had expected too much, failed in none. |
| `settle`, in PostgreSQL's tests, restarted a standby after [one known error](bugs/torn-prepared-file-stops-a-server.md). | It had also mended any other wrong setting, and any exit that came during its checkpoint. It now mends only after that error. |
| The recorder's rule SIM-7 took a promoted site's digests for wrong, since the site uses the lost writes' indexes again. | Two digests may differ only across a promotion, at an index that the site had not been seen to reach. On a record with two promotions, the old rule broke 20 times and the new one never, and that caught the three lies of `doctor.py`. |

## The old test was wrong, or the change asks no less

| Change | Why |
| --- | --- |
| The test of a revert with memory asserts the loss. | [The proof](bugs/memory-revert-loses-write.md) holds: the survivors can't tell it from a pause. So no program could have passed the old test. The loss is still possible, and the README's limits say so. |
| `TestGateway/logical_slot` demands no failover within a freeze of 2 s. | The product waits longer on crowded processors, by design. `TestAPrimaryThatIsPausedForTwoSecondsIsReplacedMeanwhile` has the bound in simulated time, and the drill `failover` on real processes. |
| The test of the guard's marks in the log looks only for statements and connections. | The manual says that the guard's errors are logged. |
| `TestASlotFollowsAFailoverStraightAfterItsAdoption` has a fixed sleep. | With the bound that it guards taken out, it failed 4 runs of 4 on a crowded machine, so the sleep is long enough. Calling the upkeep directly would race with the engine's own. |
| A loader that waits for a paused one's lock counts as held back. | It writes nothing meanwhile, which is all that the test claims. |
| The recorder bounds no subscription's lag, and counts a replacement as a repair. | No lag is promised, and every row is still demanded. P1 names replacement as a remedy. |
| The simulation excuses any move off a machine that is being robbed. | Such a primary can really be silent or slow, so the cause that an agent names shows nothing. `TestRobbedMachineKeepsItsPrimariesThroughAShortSilence` and `TestCellDrainsOneMachineAtATimeWithinEachDestinationsBudget` check the rest. |
| `lab up` waits while anything advances, and a drill's preload and read-back go on through failovers. | No promise bounds a start. Every key is still read. |
| `rewinding-port-hangs-up` waits for the killed process, and `TestClientCertificates` for each standby. | Each waits for its set-up, and then asks the same. |
| `TestNoDamagedSegmentIsArchived` waits for the check of files before it does its damage. | Its assertions are the same. It had raced with [a refusal that is right](bugs/promotion-passes-over-a-bad-record.md), which itself has no test. |
| `TestMoves` keeps one session in a transaction until its function has been replaced. | A survey that came first rightly moved that session. It must still be ended, for the same reason. |
| `primary-passes-on-a-harmed-page` lets its second update fail. | The fix deposes that primary. The acknowledged balance must still be there, and the control's update must succeed. |
| `make test` has 60 minutes, and the recorder gives a command 180 s. | Neither limit judged the product. |
| Beside 0.3, the recorder leaves out what 0.3 did not promise, and fills in two defaults. | Other runs ask all of it. |

## Still loose

| What | What it can miss, and why it stays |
| --- | --- |
| A drill's watch for false health takes 32 shards at a time, and rests while its own client is starved or cut off. | False health on an overloaded machine. A starved client can't tell its own delay from the shard's. The port's own timing of new clients has tests in `internal/arrival`. |
| A drill takes the product's word for the bytes that a resumed copy has reused, and for an order that was refused while the global store was down. | A late repair of over 64 MiB, if the product reports progress that it has not made. The replica must still be healthy at the end. |
| A drill excuses a move off a sick machine by steal from before its history, and does not count drains. | A needless move on a robbed machine. The steal is the kernel's figure. |
| The checker of P3 can't see the moments just after a commit. | A brief breach. Only the simulation knows the true instant, and it checks that. |
| The recorder asks of a gateway's bare `COMMIT` only that its last known replica has led. It lets a MySQL follower that was made writable be called damaged for the rest of the run. | A wrong acknowledger that loses nothing, and one kind of false alarm. The client can't learn where such a commit ran. |
| On that record of promotions, `doctor.py` reported eight other lies as missed. | Most of it lay in histories that were given up, where a write counts as unknown and a read is not judged. That is the likely cause, and was not traced. Run it on a record without promotions too. |
| Two tests of locked sequences turn autovacuum off. | The sessions that the guard ends after a vacuum of the catalogs. That is a known issue, so they would fail at times with it on. |
| The two tests of parts that are too old try again when an answer is late. | A host that starts over an old replica which answers late. It does so, and no test says that it must not. |
| `TestRestartDoesNotSyncEachFileInTurn` does not slow `syncfs`, and most of CI runs on a tmpfs. | Late restarts on a busy disk. That needs root and a slow device, and `cases/slow/postgres-many-rewinds` has not shown the miss either. |
| `TestPromotionGoesOnWhileReplayAdvances` skips if replay could not be slowed enough. Others skip without root or a tool. | Nothing passes falsely, but a skip shows only with `-v`. To fail instead would blame the product for the set-up. |
| `mysql-chaos` and `postgres-chaos` fail at times on crowded cores, when no shard is fit for the next fault. | They fail and do not pass, so they hide nothing. Two of sixteen runs of the first did so. |

## The changes since 8f1f307b

A model that wrote none of them reviewed these, by reading. Pure additions are left out.

| Change | As strict as before? |
| --- | --- |
| `repairUntilRunning`, in MySQL's tests | Stricter. It allows one crash, with the exit code 2, where it had mended any stop. Each caller still demands the primary's rows. |
| `TestWaiverTakesNoFormerMemberBack` | Stricter. It takes one refusal only. |
| `TestPassingOverTransactionsCountsAsAPromotionsProgress` | Stricter. That step only logs an error, but too few steps still fail the test. |
| `TestMoves/doubtful_sessions` | Yes. The same session must be ended for the same reason, and so must two more. |
| `TestMoves`, `TestAnXATransactionWritesNoTableWithoutAKey` and `TestThePurgedGTIDsAreThoseThatNoConsumerCanGet` have further steps. | Yes, and they ask more. |
| The dashboard's test waits after Escape. | Yes in what it asserts. It no longer sends `/` before the page has handled Escape. |
| `TestNoDamagedSegmentIsArchived` waits for the check of files. | Yes in what it asserts. Damage that comes before that check is no longer met. |
| `store/identity_test.go` and `integrity/used_test.go` | Yes. Only the set-up changed, and with no regions the place is the zero value, as before. |
| `primary-passes-on-a-harmed-page` | Looser in one step, and rightly: the update of the harmed page may fail. The shard must take writes and have the balance, and the control's update must succeed. |
| `settle`, in PostgreSQL's tests | **Looser.** It restarts a standby after [one known error](bugs/torn-prepared-file-stops-a-server.md), which is justified. It also tried again after any error of `CHECKPOINT`. That fails the test again, as the review asked. The restartpoint is still demanded, and any other exit fails the test when its wait ends. |
| The open case `mysql-purged-gtids-by-another-way` asks through a prepared statement. | Yes. Its old question is now in `TestThePurgedGTIDsAreThoseThatNoConsumerCanGet`. |
| The cases `far-lag-is-zero-under-writes` and `stale-agent-keeps-a-gateway-from-asking` were deleted with their fixes. | **Narrower.** Each has a unit test instead, so nothing repeated those steps on real processes. Both are back, in `cases/fixed`. |
