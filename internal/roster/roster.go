// Package roster keeps each part's knowledge of the fleet up to date while it runs.
//
// A part starts from its own cellmend.yaml. The roster has all that has happened since: the hosts that have joined or been
// retired, the tokens that have been revoked, and the latest configuration that an operator has published. It only grows, so
// merging two is always safe, in any order, and an old copy can't undo anything.
//
// Agents merge their rosters with each other's, and every other part follows an agent. Each keeps its roster on its own disk.
// No store takes part, so the news travels, and outlasts restarts, while every store is down.
package roster

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	"cellmend/api"
)

// merge returns a roster with all that two have, and changes neither. A retirement is for good, and a host's address never changes.
func merge(own, other *api.Roster) *api.Roster {
	hosts := slices.Concat(own.GetHosts(), other.GetHosts())
	slices.SortStableFunc(hosts, func(a, b *api.RosterHost) int {
		return cmp.Or(strings.Compare(a.GetName(), b.GetName()), further(b, a))
	})
	merged := &api.Roster{
		Hosts:         slices.CompactFunc(hosts, func(a, b *api.RosterHost) bool { return a.GetName() == b.GetName() }),
		RevokedTokens: slices.Compact(slices.Sorted(slices.Values(slices.Concat(own.GetRevokedTokens(), other.GetRevokedTokens())))),
		Publication:   own.GetPublication(),
	}
	if later(other, own) {
		merged.Publication = other.GetPublication()
	}
	return merged
}

// further orders two entries of one host. Of two retirements, every roster must keep the same one.
func further(a, b *api.RosterHost) int {
	return cmp.Or(cmp.Compare(steps(a), steps(b)), bytes.Compare(a.GetRetirement().GetSignature(), b.GetRetirement().GetSignature()))
}

// steps is how far a host has come.
func steps(h *api.RosterHost) uint64 {
	if h.GetRetired() {
		return 2
	}
	return 1
}

// later reports whether one roster's publication replaces another's.
func later(a, b *api.Roster) bool {
	return cmp.Or(
		cmp.Compare(Published(a).GetRevision(), Published(b).GetRevision()),
		bytes.Compare(a.GetPublication().GetBody(), b.GetPublication().GetBody()),
	) > 0
}

// Published returns a roster's publication, which is empty if there is none. Its signature is checked as it is learned.
func Published(r *api.Roster) *api.Publication {
	p := new(api.Publication)
	_ = p.UnmarshalVT(r.GetPublication().GetBody()) // one that can't be read fails that check
	return p
}

// Find returns a host's entry, or nil.
func Find(r *api.Roster, name string) *api.RosterHost {
	i, found := slices.BinarySearchFunc(r.GetHosts(), name, func(h *api.RosterHost, name string) int { return strings.Compare(h.GetName(), name) })
	if !found {
		return nil
	}
	return r.GetHosts()[i]
}

// learned rises with each thing that a roster learns.
func learned(r *api.Roster) uint64 {
	count := Published(r).GetRevision() + uint64(len(r.GetRevokedTokens()))
	for _, h := range r.GetHosts() {
		count += steps(h)
	}
	return count
}

func digestOf(r *api.Roster) string {
	encoded, _ := r.MarshalVT() // it has no type that can fail
	sum := sha256.Sum256(encoded)
	return hex.EncodeToString(sum[:16])
}
