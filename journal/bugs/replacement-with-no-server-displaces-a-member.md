# A replacement whose server could not start took a sound member's place

An outside check of `590aa022`, by a model, moved both followers of a shard on PostgreSQL 18 to hosts that had only 15. Each sound follower was retired within 2 s, and the loss of the primary then left the shard down.

A stand-in was ready once its log streamed and was proven, which takes no server. Whether its database had started was asked only if the old member's machine lacked a library.
It is now asked whenever the old member still acknowledges, so `replace`, `rebalance`, `remove` and `retire` all wait for it. A lost member is still replaced at once, since any log is better than none.

The cost is that such a move takes as much longer as its server takes to start. `TestASoundMemberThatIsToMoveKeepsItsPlaceUntilAnotherRuns` and the case `replacement-that-cannot-start-displaces-a-member` show it.
