# A switchover emptied an unlogged table that was made just before its fence

## Found by

An outside check of an earlier fix, by a model.

## How it showed

A job made, filled and dropped an unlogged table over and over. A switchover passed in a gap, and the next table was empty on the new primary.
With agents 30 ms from the replicas, that took one to three switchovers.

## Cause

The last look at the primary came before the fence, while it still took writes.

## Fix

A look after an ordinary fence would be too late, since that stops the server, which empties the tables. So the fence of a planned move only suspends the primary, as for a term change that keeps it.
It then answers no client, and is asked again. If it has something to lose it leads the new term, and the command says why. If not, a second fence stops it.

A first version went on without a primary that was slow to answer the fence or the question. It emptied a table in 1 of 35 switchovers, on overloaded processors. That was not traced,
but the change now waits a whole step for each answer. After that, none of 40 switchovers emptied one, and 70 more were given up after the fence.

A second outside check by a model then found two more faults.

- The look believed `pg_class`, which shows nothing of a transaction that is prepared. A table that such a one had made unlogged was emptied, as is [one that is being altered](set-unlogged-during-move.md).
  A database that has an init fork, and whose tables are not given up, now also counts while any relation there is locked exclusively.
- The last look logged in to each database with unlogged tables. With a catalog locked by a waiting commit, or 130 such databases, another agent took the term meanwhile, and the move failed.
  A suspended primary now asks its server nothing if the look before found all those databases given up.

## Cost

Writes pause for two more round trips in a planned move of a PostgreSQL primary, and for up to two more steps if it hangs just then. A move that is given up has used a term, and paused writes.
Where a crash has left a stray init fork, any exclusive lock in that database refuses a move while it lasts.
A primary that fails during the move is replaced as in [a failover](failover-empties-unlogged-table.md). A primary of 0.2 gets no last look. Nor does one that is drained while no follower streams, when it can acknowledge no new table.

## What became of it

A third outside check by a model found a needless refusal beside a stray init fork, and a missed reset of `cellmend.expendable`, each 3 times of 3. With 250 databases that had unlogged tables, every move was refused.
The last look is now made only at a primary of 0.3, since such tables are [refused when they are made](failover-empties-unlogged-table.md).
