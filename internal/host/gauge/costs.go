package gauge

import (
	"time"

	"cellmend/api"
)

// Process holds the running totals of a process that runs one replica, or several.
type Process struct {
	ID int
	// Replicas has the processor time that is known to be each one's, and Shared is the rest.
	Replicas map[string]time.Duration
	Shared   time.Duration
	// MayBeLeft says that it is a node, whose replicas could each have a process.
	MayBeLeft bool
}

// costsBetween returns the thousandths of a processor that each replica took between two readings. It leaves out one that has
// restarted meanwhile. A process's shared time is divided as the rest is, or evenly if there is none, as with no database servers.
func costsBetween(first, second []Process, elapsed time.Duration) map[string]uint32 {
	before, costs := map[int]Process{}, map[string]uint32{}
	for _, p := range first {
		before[p.ID] = p
	}
	for _, now := range second {
		was, grown, all := before[now.ID], map[string]time.Duration{}, time.Duration(0)
		for id, total := range now.Replicas {
			if earlier, known := was.Replicas[id]; known && total >= earlier {
				grown[id], all = total-earlier, all+total-earlier
			}
		}
		for id, own := range grown {
			share := 1 / float64(len(now.Replicas))
			if all > 0 {
				share = float64(own) / float64(all)
			}
			costs[id] = uint32(1000 * (float64(own) + share*float64(max(now.Shared-was.Shared, 0))) / float64(elapsed))
		}
	}
	return costs
}

// meter measures the replicas' costs and the disk's room, which take more work than the kernel's totals and change more slowly.
type meter struct {
	capacity *api.Capacity
	costs    *api.ReplicaCosts
	heat     heat
	// last is the latest reading, which began at a time. reading is set while another is under way.
	last    []Process
	at      time.Time
	reading bool
}

// refresh starts a reading if one is due. No answer waits for it, since a stalled disk would make the whole machine look silent.
func (g *gauge) refresh() {
	m := &g.meter
	if m.reading || !m.at.IsZero() && g.sched.Now().Sub(m.at) < g.every {
		return
	}
	m.reading = true
	g.sched.Go(func() {
		at := g.sched.Now()
		processes := g.machine.Processes()
		costs := costsBetween(m.last, processes, at.Sub(m.at))
		heat, hot, outgrown := m.heat.after(costs, processes)
		if len(hot) > 0 {
			g.machine.NoteHot(hot)
		}
		m.costs, m.heat = &api.ReplicaCosts{Number: uint64(g.sched.Wall().UnixNano()), Millicores: costs, Outgrown: outgrown}, heat
		m.last, m.at, m.capacity = processes, at, g.machine.Capacity()
		m.reading = false
	})
}
