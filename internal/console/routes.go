package console

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/store"
)

const (
	// keptChanges is how far a follower of the routes may fall behind before it gets the whole list again.
	keptChanges = 4096
	// maxRouteWait bounds how long a request for changes is held.
	maxRouteWait = time.Minute
)

// shardChanges names the shards that have changed lately, oldest first.
type shardChanges struct {
	bootID uint64
	// seq counts all that there have been.
	seq    uint64
	recent []string
	came   sched.Signal
}

func (s *shardChanges) note(shard string) {
	if shard != "" {
		s.seq++
		s.recent = append(s.recent[max(0, len(s.recent)+1-keptChanges):], shard)
		s.came.Broadcast()
	}
}

// since reports false if the cursor is not this run's, or is too old.
func (s *shardChanges) since(cursor *api.Cursor) ([]string, bool) {
	missed := s.seq - cursor.GetSeq()
	if cursor.GetBootId() != s.bootID || missed > uint64(len(s.recent)) {
		return nil, false
	}
	return s.recent[len(s.recent)-int(missed):], true
}

func (c *Console) routeChanges(request *api.RouteChangesRequest) (*api.RouteChanges, error) {
	if err := c.checkFleet(request.GetFleet()); err != nil {
		return nil, err
	}
	if !c.Agent.Ready() {
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "%s has not listed its cell's store yet", c.Self.GetName())
	}
	var names []string
	var followed, more bool
	cursor := request.GetAfter()
	if cursor == nil && request.GetFromNow() {
		cursor = &api.Cursor{BootId: c.changes.bootID, Seq: c.changes.seq}
	}
	listing := cursor.GetListed() != "" && cursor.GetBootId() == c.changes.bootID
	sched.Until(c.Sched, &c.changes.came, min(time.Duration(request.GetWaitMs())*time.Millisecond, maxRouteWait), func() bool {
		names, followed = c.changes.since(cursor)
		return len(names) > 0 || !followed || listing
	})
	answer := &api.RouteChanges{Cursor: &api.Cursor{BootId: c.changes.bootID, Seq: c.changes.seq}, Stale: !c.Global.Prompt()}
	var changed []store.Shard
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		changed = append(changed, c.Directory.Shard(name))
	}
	shards := slices.Values(changed)
	if listing {
		// What has changed since the first page comes after the last.
		shards, answer.Cursor.Seq = store.Page(c.Directory.Fleet(), cursor.GetListed(), &more), cursor.GetSeq()
	} else if !followed {
		shards = store.Page(c.Directory.Fleet(), "", &more)
	}
	c.Sched.Outside(func() {
		for s := range shards {
			packed := s.Route()
			answer.Routes = append(answer.Routes, &api.Route{
				Shard: s.Name, Slot: packed.GetSlot(), Slots: packed.GetSlots(), Record: s.Record(), FailoverAfterMs: packed.GetFailoverAfterMs(),
				ProofOnly: packed.GetProofOnly(),
			})
		}
	})
	if more {
		answer.Cursor.Listed = answer.GetRoutes()[len(answer.GetRoutes())-1].GetShard()
	}
	return answer, nil
}
