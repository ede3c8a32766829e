# A cancel through the MySQL gateway interrupted another client's query

A tester, a model, found it. A client cancels by its session's id on a second connection. The gateway chose a follower at random for each, and followers give out the same ids.

All sessions from one machine to one address of a gateway now try the followers in the same order. `TestAMachinesSessionsAllReachOneFollower` shows it.
So one machine's reads no longer spread over the followers. A cancel can still go astray just as a follower fails or returns.
