package drill

import (
	"context"
	"slices"

	"cellmend/internal/lab"
	"cellmend/internal/lab/history"
	"cellmend/internal/lab/usage"
)

// recordUsage puts this machine's usage in the history until ctx ends, if a timetable was asked for.
func (r *run) recordUsage(ctx context.Context) {
	if !r.Timetable {
		return
	}
	// The fleet uses only TCP, so the UDP port of one of a machine's processes is free for the probes. A machine with no process has none.
	echoes := slices.Repeat([]string{"127.0.0.1:0"}, max(r.roster.machines, r.Machine+1))
	for _, p := range filter(r.roster.all, func(p lab.Process) bool { return !isReplica(p) }) {
		echoes[p.Machine] = p.Addr
	}
	o := usage.Options{Dir: r.Work, Echo: echoes[r.Machine], Peer: echoes[(r.Machine+1)%len(echoes)]}
	if err := usage.Watch(ctx, o, func(u *history.Usage) { r.history.Add(history.Event{Usage: u}) }); err != nil {
		r.problem("the machine's usage can't be recorded: %v", err)
	}
}
