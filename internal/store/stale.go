package store

import (
	"maps"
	"slices"

	"cellmend/api"
)

// staleEntries holds back the replicas that a cell's store lists from before it was restored, until their host
// has registered again or has gone. One that was retired or moved since would be taken for lost, and replaced.
type staleEntries struct {
	// since is the revision of the store's mark.
	since int64
	// current has the hosts that have registered under it.
	current map[string]bool
	byKey   map[string]staleEntry
}

type staleEntry struct {
	Event
	host string
}

func newStaleEntries(m *storeIdentity) staleEntries {
	return staleEntries{since: m.revision, current: map[string]bool{}, byKey: map[string]staleEntry{}}
}

// holdBack reports whether a replica's entry must wait. Any later change to it takes its place.
// An agent that has just started knows nothing better than the store, so it holds nothing back.
func (s *side) holdBack(e Event, replica *api.Registration) bool {
	delete(s.stale.byKey, e.Key)
	host := replica.GetMember().GetHost()
	if !s.d.listed || e.Deleted || e.Revision >= s.stale.since || s.stale.current[host] || !s.d.host(host).Alive {
		return false
	}
	s.stale.byKey[e.Key] = staleEntry{e, host}
	return true
}

// release applies what was held back for a host.
func (s *side) release(host string) {
	s.stale.current[host] = true
	for _, key := range slices.Sorted(maps.Keys(s.stale.byKey)) {
		if entry := s.stale.byKey[key]; entry.host == host {
			s.apply(entry.Event)
		}
	}
}
