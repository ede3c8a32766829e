# After a restore, a lost region's backup expired the site's

**Found** by a tester, a model.

**What happened.** With `keep-full: 1`, a region that was cut off took one more full backup. After a restore at the promoted site, the only backup of the site's history was expired, and the undo was refused.

**Why.** Every backup below a restore's timeline counted as one of the history that the restore ended.

**The fix.** Only one on that history's last timeline counts, or one that the present data descends from.

**Cost.** A backup from between the restored time and a later failover no longer counts, so an older one may stay longer.

**Test.** Two rows of `TestRestoresAndBadBackupsDoNotUseTheRetentionUp`.
