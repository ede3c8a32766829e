# An upgrade excused a write to its copy

The primary [reads its staged copy before the fence](../major-upgrades.md#the-step-that-grew-with-the-data), and its promotion is spared the files whose dates are unchanged.
The dates were taken anew after the last replay, so a stranger's write during that replay was found only after the promotion. This was never released.
Its builder noted the gap, and a model that had not written the code closed it.

Any file that has been touched since its reading is now read by the promotion. To hold replay back then gains nothing, so that code is gone.

The case passed with the gap, since a promotion also glances at unchanged files for 100 ms, which covers a small shard.
`cases/fixed/upgrade-promotes-a-harmed-copy` now also compares how many files each promotion was spared with a shard that was left alone.
