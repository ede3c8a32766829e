package console

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// world is the fleet as it would be without one place, if everything that could
// not be found out were for the best, or else for the worst. A report states
// only what holds in both.
type world struct {
	*view
	config  *config.Config
	hopeful bool
	// place is the cell or host that is lost, or "".
	place string
	holds repair.Holds
	// stopped says, for each store that would have no quorum, why.
	stopped map[string]string
	// repairers holds the cells with an agent that could change terms.
	repairers map[string]bool
}

// worlds returns the best and the worst that could follow the loss of a place.
func (v *view) worlds(cfg *config.Config, holds []*api.Hold, place string) (best, worst *world) {
	indexed := repair.IndexHolds(holds...)
	imagine := func(hopeful bool) *world {
		w := &world{view: v, config: cfg, hopeful: hopeful, place: place, holds: indexed, stopped: map[string]string{}, repairers: map[string]bool{}}
		for _, name := range append([]string{GlobalStore}, v.cellNames()...) {
			w.stopped[name] = w.whyStoreStops(name)
		}
		w.findRepairers()
		return w
	}
	return imagine(true), imagine(false)
}

func machineOf(addr string) string {
	machine, _, _ := net.SplitHostPort(addr) // the configuration has been validated
	return machine
}

// takesIn reports whether a process in that cell and at that address goes with a place. A host takes whatever is on its machine.
func takesIn(cfg *config.Config, place, cell, addr string) bool {
	host, _, err := cfg.Host(place)
	return cell == place || err == nil && machineOf(host.Addr) != "" && machineOf(addr) == machineOf(host.Addr)
}

func (w *world) loses(cell, addr string) bool {
	return w.place != "" && takesIn(w.config, w.place, cell, addr)
}

// storeDownAlready is why a store is stopped that nobody reaches now.
const storeDownAlready = "it is down already"

func (w *world) whyStoreStops(name string) string {
	line, members := w.storeLine(name), membersOf(w.config, name)
	var left []config.StoreMember
	lost, down := 0, 0
	for _, m := range members {
		if name != GlobalStore {
			m.Cell = name
		}
		switch up, known := w.member(name, m); {
		case w.loses(m.Cell, m.Addr):
			lost++
		case up || !reached(line) || !known && w.hopeful:
			left = append(left, m)
		case known:
			down++
		}
	}
	switch n := len(members); {
	case lost > 0 && len(left) <= n/2:
		return fmt.Sprintf("%d of its %d members would be left", len(left), n)
	case lost > 0 && !w.hopeful && reached(line) && w.linked(left) <= n/2: // a link may be only a moment from opening
		return "the members that would be left do not reach each other"
	case name == w.place:
		return "it is the cell's own store"
	case !reached(line) && (len(line.GetUnheardCells()) == 0 || !w.hopeful):
		return storeDownAlready
	case n > 0 && !w.hopeful && n-down <= n/2:
		return "too few of its members answer"
	case n == 0 && name == GlobalStore && w.place != "" && !w.hopeful:
		return "cellmend does not run it, and does not know where its members are"
	default:
		return ""
	}
}

// findRepairers counts an agent that did not answer as gone, unless this may be the side that is cut off.
func (w *world) findRepairers() {
	mayBeCutOff := !reached(w.storeLine(GlobalStore))
	for i, own := range w.config.Agents() {
		agent := w.agents[i]
		able := agent.ready() && agent.said.GetGlobalStore().GetUp() || !agent.fresh() && mayBeCutOff && w.hopeful
		w.repairers[agent.cell] = w.repairers[agent.cell] || able && !w.loses(agent.cell, own.GetAddr())
	}
}

// obstacle says what would keep agents from failing a shard over by themselves, or
// returns "". Only the agents of a member that is left can notice that it is needed.
func (w *world) obstacle(s *shardView, record *api.Record, left func(id string) bool) string {
	noticed := slices.ContainsFunc(record.GetCohort(), func(m *api.Member) bool { return left(m.GetId()) && w.repairers[m.GetCell()] })
	switch hold := repair.Holding(w.holds, s.name, shard.Primary(record)); {
	case hold != nil:
		return "there is a hold on " + hold.GetScope()
	case s.spec.GetMode() != api.Mode_MODE_EVERYTHING:
		return fmt.Sprintf("group %s is in mode %s", s.spec.GetGroup(), api.Word(s.spec.GetMode()))
	case w.stopped[GlobalStore] == storeDownAlready:
		return "no agent that answers reaches the global store"
	case w.stopped[GlobalStore] != "":
		return "the global store would be down"
	case !noticed:
		return "no other member's cell has an agent that reaches the global store"
	case exposed(record.GetTerm(), w.epoch):
		if cells := slices.DeleteFunc(w.cellNames(), func(cell string) bool { return w.stopped[cell] == "" }); len(cells) > 0 {
			return "the global store was reopened, so a failover needs the store of cell " + strings.Join(cells, " and of cell ")
		}
	}
	return ""
}
