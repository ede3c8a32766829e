package agent

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// marks lists how far this cell's replicas of the shard, which may be nil, were last heard to have got.
func (s *shardWatch) marks() (marks []*api.Mark) {
	if s != nil {
		for _, r := range s.replicas {
			marks = r.marks(marks)
		}
	}
	return marks
}

// gatherMarks asks the members' own agents for their marks, and returns what waits for those. With the primary
// gone, only they may know that a member was reverted to a snapshot, and they may not speak to it again before a failover
// is over. The question runs beside steps 1 to 3, and agents that are silent are not waited for long.
func (a *Agent) gatherMarks(seen *inspection) func() []*api.Mark {
	if seen.Record == nil || seen.Answers[seen.Record.GetPrimary()] != nil {
		return nil
	}
	var (
		cells   []string
		arrived sched.Signal
	)
	for _, m := range seen.Record.GetCohort() {
		if seen.Answers[m.GetId()] != nil && !slices.Contains(cells, m.GetCell()) {
			cells = append(cells, m.GetCell())
		}
	}
	marks, start, patience := a.shards[seen.name].marks(), a.Sched.Now(), a.inspector.answersWithin(seen.asked, a.Timing.Turn)
	// open counts, by cell, the agents that have yet to answer. One that has marks speaks for its cell.
	open := map[string]int{}
	for _, cell := range cells {
		if cell == a.self.GetCell() && a.shards[seen.name] != nil {
			continue
		}
		for _, watcher := range a.watchers(seen.name, cell) {
			open[cell]++
			a.Sched.Go(func() {
				at, answer := transport.Endpoint{Name: watcher.GetName(), Addr: watcher.GetAddr()}, new(api.Presence)
				err := a.Net.Call(at, &api.PresenceRequest{Fleet: a.Fleet, MarksOf: seen.name}, answer, a.Timing.FirstAnswer())
				if open[cell]--; err == nil && len(answer.GetMarks()) > 0 {
					marks, open[cell] = append(marks, answer.GetMarks()...), 0
				}
				arrived.Broadcast()
			})
		}
	}
	return func() []*api.Mark {
		sched.Until(a.Sched, &arrived, max(patience-a.Sched.Now().Sub(start), 0), func() bool {
			return !slices.ContainsFunc(cells, func(cell string) bool { return open[cell] > 0 })
		})
		return marks
	}
}
