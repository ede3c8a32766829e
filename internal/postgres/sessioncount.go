package postgres

import (
	"cmp"
	"slices"
	"strings"

	"cellmend/api"
)

// mostPoolsReported bounds a status, which agents ask for all the time.
const mostPoolsReported = 16

// sessionCount is the engine as an engine.SessionCounter.
type sessionCount struct{ e *Engine }

func (c sessionCount) CountSessions() *api.Sessions {
	counted, ownBackends := new(api.Sessions), int(c.e.logins.clients.Load()+c.e.logins.attached.Load())
	for _, pool := range c.e.front.Pools.Stats() {
		backends := uint32(pool.Backends + pool.Pinned)
		ownBackends, counted.Used = ownBackends-pool.Sessions, counted.GetUsed()+backends
		counted.Pools = append(counted.Pools, &api.Pool{
			User: strings.ToValidUTF8(pool.User, "?"), Database: strings.ToValidUTF8(pool.Database, "?"),
			Size: uint32(pool.Size), Backends: backends, Busy: uint32(pool.Busy), Pinned: uint32(pool.Pinned), Waiting: uint32(pool.Waiting),
			Borrows: pool.Borrows, Waits: pool.Waits, Refusals: pool.Refusals, WaitedMicros: uint64(pool.Waited.Microseconds()),
		})
	}
	counted.Used += uint32(max(ownBackends, 0))
	slices.SortStableFunc(counted.GetPools(), func(a, b *api.Pool) int {
		return cmp.Or(cmp.Compare(b.GetWaiting(), a.GetWaiting()), cmp.Compare(b.GetBorrows(), a.GetBorrows()))
	})
	counted.Pools = counted.GetPools()[:min(len(counted.GetPools()), mostPoolsReported)]
	if process := gatedReplica(c).Process(); process != nil {
		counted.Limit = uint32(process.MaxConnections())
	}
	return counted
}
