# After eight more promotions, a lost region's writes were overwritten

**Found** by the manual, which admitted it.

**Why.** A record listed only the last eight forks, so a replica that had stayed away longer was reseeded without being set aside.

**The fix.** The oldest two are merged, into a fork that abandons every log which either did.

**Cost.** A replica that old may be set aside though it has nothing that the shard lacks.

**Test.** `TestNoNumberOfPromotionsHidesTheFirst`. It was not tried on real processes.
