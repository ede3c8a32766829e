// Package exclusion keeps what a replica has been told of excluded followers (docs/protocol.md, rule 3).
//
// A follower that has rebooted is unproven, so a failover could not do without the primary. But a primary can say
// beforehand that it has stopped counting a follower that is away: it excludes it. Any follower that was told so, and has
// all that the excluded one had acknowledged, can then answer for it in a failover.
//
// That statement must stay true for as long as anyone holds it. So a follower that is back counts only once each that was told has
// said that it has a later list. If one of those is gone, the follower is stranded until the next term change, or until the exclusion
// is revoked: its cell notes that in its store, and no failover believes an exclusion until that store has been read.
//
// The primary's side is in package leader. On the wire a list of exclusions is an api.Bench, and a revocation an api.Recall.
package exclusion

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/promise"
	"cellmend/internal/shard"
)

// Notes are what one replica has been told. None of its methods yields.
type Notes struct {
	*env.Env
	Promise *promise.Keeper

	// list is the latest that this run has been told in its record's term, and strandedBy is from the latest batch in that term.
	list       *api.Bench
	strandedBy uint64
	// revocation is from this cell's agents.
	revocation *api.Recall
	// allowedUntil is when the agents' leave to exclude followers runs out.
	allowedUntil time.Time
	// During a shortage the leave is narrower: until keptUntil, exclusions stand, and only the followers in allowed may be added.
	keptUntil time.Time
	allowed   []string
	// stores has the identity of each cell's store, as last heard in any term. One that is out
	// of date only keeps an exclusion from being believed. storesVersion rises with each change.
	stores        map[string]uint64
	storesVersion uint64
}

// List is the latest list of exclusions, or nil.
func (n *Notes) List() *api.Bench { return n.list }

// StrandedBy is the number of the list that keeps this replica from counting, or 0.
func (n *Notes) StrandedBy() uint64 { return n.strandedBy }

// Forget is for a new run or a new record, for which no earlier list speaks.
func (n *Notes) Forget() { n.list, n.strandedBy = nil, 0 }

// HearPrimary keeps the list in a batch, unless a later one has come first. It reports whether StrandedBy has changed.
func (n *Notes) HearPrimary(batch *api.Batch) (changed bool) {
	if list := batch.GetBench(); list.GetNumber() > n.list.GetNumber() {
		n.list = list
	}
	for cell, identity := range batch.GetCellStores() { // the outcome is the same in any order
		if cell != n.Member.GetCell() {
			n.NoteStore(cell, identity)
		}
	}
	changed, n.strandedBy = n.strandedBy != batch.GetStrandedBy(), batch.GetStrandedBy()
	return changed
}

// Sign adds to a fetch what the primary must know of this replica's notes.
func (n *Notes) Sign(request *api.FetchRequest) {
	request.NextBench, request.CellStore = n.list.GetNumber()+1, n.stores[n.Member.GetCell()]
	if revoked := n.Revocation(); revoked.GetTerm() == request.GetTerm() {
		request.RecalledBench = revoked.GetBench()
	}
}

// HearAgent takes an agent's word. Only one of this replica's own cell can speak for that cell's store.
func (n *Notes) HearAgent(cell string, request *api.StatusRequest) {
	if cell == n.Member.GetCell() {
		n.NoteStore(cell, request.GetCellStore())
		revoked := request.GetRecall()
		if revoked.GetBootId() == n.Promise.BootID() && !shard.Revoked(revoked).Before(shard.Revoked(n.Revocation())) {
			n.revocation = revoked
		}
	}
	if request.GetMayBench() {
		n.allowedUntil = n.Sched.Now().Add(n.Timing.ExclusionLeave())
	}
	if keep := time.Duration(request.GetKeepBenchMs()) * time.Millisecond; keep > 0 {
		n.keptUntil, n.allowed = n.Sched.Now().Add(keep), request.GetMayBenchOnly()
	}
}

// Allowed reports whether a primary may exclude a follower at an instant.
func (n *Notes) Allowed(id string, now time.Time) bool {
	return now.Before(n.allowedUntil) || now.Before(n.keptUntil) && slices.Contains(n.allowed, id)
}

// Stand reports whether the exclusions that a primary has made may stand at an instant.
func (n *Notes) Stand(now time.Time) bool {
	return now.Before(n.allowedUntil) || now.Before(n.keptUntil)
}

// Revocation is the latest that this run has been given, or nil.
func (n *Notes) Revocation() *api.Recall {
	if n.revocation.GetBootId() == n.Promise.BootID() {
		return n.revocation
	}
	return nil
}

// ObeyFloor forgets any list below the number that a primary names, and returns that number if it did.
// A replica that has been fenced does not, since it may have answered for another already.
func (n *Notes) ObeyFloor(request *api.ConfirmRequest) (floor uint64) {
	term, floor, recordTerm := request.GetTerm(), request.GetBenchFloor(), n.Promise.Record().GetTerm()
	if floor == 0 || max(n.Promise.Term(), recordTerm) > term {
		return 0
	}
	if recordTerm == term && n.list.GetNumber() < floor {
		n.list = &api.Bench{Term: term, Number: floor - 1}
	}
	return floor
}

// NoteStore takes the identity of a cell's store, or 0 if it is not known.
func (n *Notes) NoteStore(cell string, identity uint64) {
	if identity == 0 || n.stores[cell] == identity {
		return
	}
	if n.stores == nil {
		n.stores = map[string]uint64{}
	}
	n.stores[cell] = identity
	n.storesVersion++
}

// Stores returns the identities by cell, which the caller must not modify, and a number that changes when they do.
func (n *Notes) Stores() (byCell map[string]uint64, version uint64) { return n.stores, n.storesVersion }
