# An agent with a fast clock ignored a timed hold

**Found** by an outside check, by a model. It was in `92c9a090`.

**What happened.** One agent's clock was ten minutes fast. `hold s0001 --for 5m` succeeded, and that agent failed the shard over 0.9 s later.
A slow clock on the agent that took the command voided the hold for all the others.

**Why.** One agent's wall clock set the end, and each other compared that with its own.

**The fix.** The hold carries its length, and ends only by a release. Each agent counts from when it first knew the hold, on its monotonic clock, and the first to finish releases it (store/holdtime.go).
That release takes the next version, which operators' orders now skip, so it can't tie with a later hold.

A count alone would begin again whenever all the agents restart, as in an upgrade under a hold. So an agent that did not see the hold given also ends it once every agent that answers finds it over (console/holdtime.go).
That needs two machines, and no agent that has counted from the start.

The first version took a hold that ran out while it was being spread for one that another operator had changed, and failed. `TestRunbook` found that, and `TestAHoldThatRunsOutBeforeItHasSpreadIsNotGivenAgain` shows it.

**It came back.** A later outside check paused every other agent while one with a slow clock took the hold. They learned of it from a store, and so ended it by its date, 16 s in.
Any hold that comes after an agent has read its store now counts as seen from the start (`TestAgentsThatLearnOfANewHoldFromAStoreCountItsWholeTime`, and the case `slow-clock-and-a-pause-end-a-hold`).

**Not taken.** Refusing the hold when clocks disagree misses a clock that jumps later. Writing the remaining time to the stores now and then misses the time for which every agent was down.

**What is left.** A hold that an agent of `92c9a090` took, and that agent itself, still go by the wall clock. So does a fleet whose agents have all restarted, and whose clocks are all wrong, or whose only agent to answer as the hold was given had a slow one.

**Other uses of a wall clock.** Versions and epochs take the higher of the clock and all that can be read. A restore goes by the database's clock. A certificate's validity has to go by the clock.
A term's age goes by two agents' clocks. It only paces moves, so a wrong one can cost a needless term change, and that was [fixed later](wrong-clock-misjudges-a-terms-age.md). The rest are ages in reports.

**Cost.** One write to each store as a hold ends. `status` still shows the time left by wall clocks.

**Tests.** `TestATimedHoldLastsItsTimeWhateverAClockShows` and `TestAHoldsEndLeavesALaterHoldAlone` in internal/console.
