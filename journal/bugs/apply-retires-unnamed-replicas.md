# `apply` retired replicas that its plan did not show

**Found by** an outside check, by a model.

**Seen:** of two applies at once, the one that was refused cost the shard its observer. And taking back a smaller cohort, before agents had acted on it, retired two sound members and filled two new ones.

**Causes:** the refused apply had already registered the observer as a joiner of the next generation, which the other apply then took. The second plan started from the waiting spec's cohort, and did not see the record's other members.

**Fix:** an observer stays one until the spec is stored, also when it is to be retired. A plan can use any member of the record that a waiting spec drops.

Ending the other apply before the first placement was considered. It does not stop a placement that is already on its way.

**Cost:** one more request for each observer that changes its part.

**Not closed:** an apply that is refused can leave behind a new observer that it placed. The next apply shows it, and asks for `--retire`.

**Tests:** `TestAnApplyThatLosesLeavesAnObserverAnObserver`, `TestTakingBackASmallerCohortKeepsTheMembers`, and the cases `losing-apply-retires-observer` and `reverted-apply-retires-unnamed-member`.
With six labs on four busy cores, the first of those cases once could not be set up, since the other apply won.
