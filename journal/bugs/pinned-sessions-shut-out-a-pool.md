# One trigger with `EXECUTE` shut a pool's clients out

An outside check, by a model, had 150 pooled clients each insert a row into a table with such an audit trigger. 95 were pinned for good, the rest got 53300, and `status` said healthy. Nothing said why.

The pool can't read dynamic SQL, which may set something that no query lists, so the pin is right. But nothing bounded pinned sessions, and a pool's refusals did not count as a replica's.

Pinned sessions now leave a quarter of the budget to the pools. A request that would pin one more ends its connection before it runs, with the cause, so other clients go on.
Such refusals, and those of a pool's queue, make `status` name the replica. The log and `pool-clients` give each pin's reason.

A role whose every write fires such a trigger still gains nothing from a pool. `TestPinnedSessionsLeaveThePoolItsShare` shows the bound.
