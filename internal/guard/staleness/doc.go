// Package staleness tells a follower how old its rows may be, also after a pause of any one machine.
//
// Every member keeps a [History] of its primaries' horizons: instants, on its own clock, at which nothing was committed
// beyond an index. A follower's own history is not enough, since its machine may have been paused and resumed with no
// clock advanced. So a [Survey] also asks other members, after the reader's request has come, what their histories say
// of the index that the follower has applied. The primary need not be among them, so reads go on during a failover.
//
// It runs under the guard's scheduler.
package staleness
