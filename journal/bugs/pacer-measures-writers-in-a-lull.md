# The pacer held writers to a rate that it had measured in a lull

## Found by

A model that had not written the code.

## How it showed

One MySQL follower was far behind, and the shard had three writes a second. A client then began to write as fast as it could.
It made 3 commits in its first second, and 533 in the next, when a new round had begun. In the pacer's own test, where the lull ends early in a round, it made 17 of 8,000.

## Cause

The pacer measures the writers for one second in ten, and allows them half of that for the other nine. It could not see that they had come to want more, since it was holding them back.

## Fix

The writers also run free for the first 0.1 s of each paced second, which is charged to the rest of that second. If they are then half as fast again as they were measured, the round begins again.
So a surge is held back for about a second and a half at most. A burst by chance only leaves the writers free for longer.
