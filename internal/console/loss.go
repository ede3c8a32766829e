package console

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// IfLost says what would stop without a cell or a host.
func (c *Console) IfLost(request *api.LossRequest) (*api.Loss, error) {
	return c.loss(request.GetScope(), false)
}

// loss judges the loss of a place, together with the members that are gone already.
// A planned loss comes after a drain, so it needs no failover, and takes in other drains.
func (c *Console) loss(place string, planned bool) (*api.Loss, error) {
	if !c.isPlace(place) {
		return nil, c.unknown("cell or host", place)
	}
	if err := c.checkReady(); err != nil {
		return nil, err
	}
	v, err := c.look("")
	if err != nil {
		return nil, err
	}
	c.askUnwatched(v, place)
	if best, worst := v.worlds(c.latest(), nil, place); !planned && best.stopped[GlobalStore] != worst.stopped[GlobalStore] {
		c.members.await(v)
	}
	holds, loss := c.Holds(), &api.Loss{Scope: place}
	c.Sched.Outside(func() {
		loss.StaleCells = v.unreachedCells()
		best, worst := v.worlds(c.latest(), holds, place)
		judgeStores(loss, best, worst)
		for _, s := range v.shards {
			there := s.count(place)
			term, _ := s.newest()
			if loss.Replicas += uint32(there); there == 0 || term == 0 {
				continue
			}
			if s.current().GetTerm() != term || s.spec == nil {
				loss.Unknown = append(loss.Unknown, &api.Casualty{Name: s.name, Why: "this agent lacks its newest record or its spec"})
				continue
			}
			switch atBest, atWorst := best.fate(s, planned), worst.fate(s, planned); {
			case atBest.stops != "":
				loss.Stop = append(loss.Stop, &api.Casualty{Name: s.name, Why: atBest.stops})
			case atBest != atWorst:
				loss.Unknown = append(loss.Unknown, &api.Casualty{Name: s.name, Why: "at worst, " + cmp.Or(atWorst.stops, "it would fail over")})
			case atBest.failsOver:
				loss.FailOver = append(loss.FailOver, s.name)
			default:
				loss.GoOn++
			}
		}
		v.judgeCarrying(loss, worst.holds)
	})
	return loss, nil
}

func (r *replicaView) in(place string) bool { return r != nil && (r.cell == place || r.host == place) }

// count returns how many of the shard's replicas are in a place.
func (s *shardView) count(place string) (n int) {
	for r := range s.present {
		if r.in(place) {
			n++
		}
	}
	return n
}

// askUnwatched asks the members that would be left, and that no agent vouches for,
// since a cell's replicas outlive its agents. It gives each host a short time.
func (c *Console) askUnwatched(v *view, place string) {
	type unwatched struct {
		shard  *shardView
		member *api.Member
	}
	byHost := map[string][]unwatched{}
	c.Sched.Outside(func() {
		for _, s := range v.shards {
			for _, m := range s.record.GetCohort() {
				if r := s.replica(m.GetId()); !r.fresh && !r.in(place) && s.count(place) > 0 {
					byHost[m.GetHost()] = append(byHost[m.GetHost()], unwatched{s, m})
				}
			}
		}
	})
	// On the side that may be cut off, silence proves nothing.
	central := reached(v.storeLine(GlobalStore))
	sched.Each(c.Sched, slices.Sorted(maps.Keys(byHost)), func(host string) {
		var err error
		start, timeout := c.Sched.Now(), c.dialTime(byHost[host][0].member.GetCell())
		for _, u := range byHost[host] {
			sighting := &api.Sighting{Shard: u.shard.name, Member: u.member, Status: new(api.Status)}
			if !errors.Is(err, transport.ErrSilent) { // one silence speaks for the whole machine
				if c.Sched.Now().Sub(start) > timeout {
					return
				}
				err = c.Net.Call(repair.Endpoint(u.member), &api.StatusRequest{Target: shard.Identity(c.Config.Fleet, u.shard.name, u.member)}, sighting.Status, timeout)
			}
			if err != nil {
				sighting.Status, sighting.Unreachable = nil, err.Error()
			}
			if err == nil || central {
				*u.shard.replica(u.member.GetId()) = replicaOf(glance(sighting), u.member.GetCell(), true)
			}
		}
	})
}

// dialTime is how long a question to a cell may take over a new connection.
func (c *Console) dialTime(cell string) time.Duration {
	roundTrip := longestRoundTrip()
	for _, p := range c.peers {
		if p.cell == cell && p.roundTrip > 0 {
			roundTrip = min(roundTrip, p.roundTrip)
		}
	}
	return 3*roundTrip + patience
}

func judgeStores(loss *api.Loss, best, worst *world) {
	for _, name := range append([]string{GlobalStore}, best.cellNames()...) {
		consequence := ", so the cell's replicas would not be repaired"
		if name == GlobalStore {
			consequence = ", so every failover would wait"
		}
		switch atBest, atWorst := best.stopped[name], worst.stopped[name]; {
		case atBest != "" && atBest != storeDownAlready:
			loss.Stores = append(loss.Stores, &api.Casualty{Name: name, Why: atBest + consequence})
		case atWorst != "" && atWorst != storeDownAlready:
			loss.UnknownStores = append(loss.UnknownStores, &api.Casualty{Name: name, Why: "at worst, " + atWorst + consequence})
		}
	}
}

// fate is what would become of a shard. The zero value is that its writes would go on.
type fate struct {
	failsOver bool
	// stops is why it would take no writes until something is brought back or repaired.
	stops string
}

func (w *world) fate(s *shardView, planned bool) fate {
	record, holds := s.current(), w.holds
	answers, everyone := w.survivors(s, record, holds, planned)
	primary := answers[record.GetPrimary()]
	switch {
	case shard.Count(record.GetCohort(), func(id string) bool { return answers[id] != nil }) == 0:
		return fate{stops: "no member of its cohort would be left"}
	case outage(record, answers) == "":
		return fate{}
	case fault.Outage(primary) == "" && !curedByNewTerm(record, answers) && (planned || !outvoted(record, answers)):
		// A primary is not deposed because its followers are gone.
		return fate{stops: "its primary would have no write quorum, with only " + s.describe(record, answers) + " left"}
	}
	feasible, atOnce := repair.CouldChangeTerm(record, s.spec, holds, answers, nil)
	switch {
	case !feasible:
		return fate{stops: "no safe failover is possible with only " + s.describe(record, answers) + " left"}
	case !atOnce && !w.hopeful:
		return fate{stops: "its failover would wait for a whole copy, with only " + s.describe(record, answers) + " left"}
	case planned:
		return fate{failsOver: true}
	}
	if why := w.obstacle(s, record, func(id string) bool { return answers[id] != nil }); why != "" {
		return fate{stops: "it would need a failover, and " + why}
	}
	if exposed(record.GetTerm(), w.epoch) {
		if feasible, _ = repair.CouldChangeTerm(record, s.spec, holds, answers, everyone); !feasible {
			return fate{stops: "it would need a failover, and the global store was reopened, so that needs a proven answer from all but one of its replicas"}
		}
	}
	return fate{failsOver: true}
}

// lags reports whether writes that depended on a follower might have to wait for it.
func (s *shardView) lags(id string, status *api.Status) bool {
	return status.GetFlow() != api.Flow_FLOW_OK || status.GetBacklogged() ||
		slices.ContainsFunc(s.faults, func(f *api.OpenFault) bool {
			return f.GetFault().GetReplica() == id && f.GetFault().GetName() == "lagging"
		})
}

// survivors returns the answers that the shard's replicas would give, and lists them all.
func (w *world) survivors(s *shardView, record *api.Record, holds repair.Holds, planned bool) (answers repair.Answers, everyone []*api.Member) {
	answers = repair.Answers{}
	for _, r := range s.replicas {
		m := &api.Member{Id: r.id, Cell: r.cell, Host: r.host}
		if !shard.Former(record, r.id, nil) {
			everyone = append(everyone, m)
		}
		switch status := r.answer(record); {
		case r.in(w.place) || planned && repair.Drained(holds, m) || r.fresh && !r.heard():
		case r.fresh && r.condition == api.Condition_CONDITION_FOLLOWING && s.lags(r.id, status) && !w.hopeful:
			answers[r.id] = status.CloneVT()
			answers[r.id].Streaming = false
		case r.fresh && status != nil:
			answers[r.id] = status
		case w.hopeful:
			answers[r.id] = soundStatus(record, r.id == record.GetPrimary())
		}
	}
	return answers, everyone
}

// curedByNewTerm reports whether a primary that leads would have its write quorum
// after a term change, which proves the followers that reach it and can't confirm it.
func curedByNewTerm(record *api.Record, answers repair.Answers) bool {
	return shard.HasQuorum(record, func(id string) bool {
		a := answers[id]
		return a != nil && (id == record.GetPrimary() || acknowledges(a) || !a.GetProven() && a.GetUnconfirmed() != "" && a.GetContact() == api.Contact_CONTACT_OK)
	})
}

// outvoted reports whether another member could have the write quorum that the primary can't, since which followers count depends on its cell.
func outvoted(record *api.Record, answers repair.Answers) bool {
	counts := func(id string) bool { return fault.WouldAcknowledge(answers[id]) }
	return !shard.HasQuorum(record, counts) && slices.ContainsFunc(record.GetCohort(), func(m *api.Member) bool {
		return shard.HasQuorum(&api.Record{Primary: m.GetId(), Cohort: record.GetCohort(), Policy: record.GetPolicy()}, counts)
	})
}

// describe lists the members that answer, with what is amiss with each follower.
func (s *shardView) describe(record *api.Record, answers repair.Answers) string {
	var left []string
	for _, m := range record.GetCohort() {
		switch id, a := m.GetId(), answers[m.GetId()]; {
		case a == nil:
		case a.GetUnready() != "":
			left = append(left, id+" (unready)")
		case !a.GetProven():
			left = append(left, id+" (unproven)")
		case a.GetDisk() != api.Disk_DISK_OK:
			left = append(left, fmt.Sprintf("%s (disk %s)", id, api.Word(a.GetDisk())))
		case s.lags(id, a):
			left = append(left, id+" (lagging)")
		case id != record.GetPrimary() && !acknowledges(a):
			left = append(left, id+" (not acknowledging)")
		default:
			left = append(left, id)
		}
	}
	return strings.Join(left, ", ")
}
