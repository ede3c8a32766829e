package promise

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
)

// After a reboot no witness says whether the disk was put back. Others may still know more of an earlier run than this disk has.
// That changes nothing for a replica that must catch up to be proven anyway. It only keeps an operator from vouching for it.

// found is how far the data directory had got when this process began.
type found struct {
	promised uint64
	position shard.Position
}

// WentBack reports whether the replica has been shown that its disk is older than an earlier run's, and has not been proven since.
func (k *Keeper) WentBack() bool { return k.wentBack }

// olderThanHosts reports whether the data directory lacks a run or a token that the replica wrote to the promise directory too.
// A power cut between the two writes of a save looks the same. The shard then waits, as it does by default.
func (k *Keeper) olderThanHosts(past Past) bool {
	inData, lastRun := past.state.GetPromise(), past.hosts.GetBootId()
	return lastRun != 0 && lastRun != inData.GetBootId() || shard.CompareTokens(inData.GetToken(), k.files.lastAccepted) < 0
}

// checkRecord looks for an earlier run in a record's synced ones. That had stored the record's term before it answered the fence.
func (k *Keeper) checkRecord() {
	listed := slices.ContainsFunc(k.Record().GetSynced(), func(b *api.Boot) bool { return b.GetReplica() == k.ID() })
	k.wentBack = k.wentBack || k.found != nil && listed && k.found.promised < k.Record().GetTerm()
}

// HearOfEarlierRun takes a position that another run of this replica was heard to have on disk. Only a later term than
// the position's own can have cut it from the log, and the disk would then have promised that. It does not yield.
func (k *Keeper) HearOfEarlierRun(position shard.Position) {
	if f := k.found; f != nil && !k.wentBack && f.promised <= position.Term && f.position.Before(position) {
		k.wentBack = true
		k.SaveLater()
	}
}
