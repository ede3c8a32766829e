package console

import (
	"cmp"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
)

const (
	// inheritWithin is how soon after its start an agent must find a fault, for that to count as one that was open before.
	inheritWithin = 10 * time.Second
	// storeAgesEvery is how often an agent stores the ages of its faults, if any is as old as that.
	storeAgesEvery = 10 * time.Second
	// storedAgesLast is how long those are believed. After that, the same replica's fault may well be another.
	storedAgesLast = 10 * time.Minute
	// maxStoredAges keeps them within one request.
	maxStoredAges = 4096
)

// ages keeps a fault's age from starting again with this agent, which would put off the alerts on it.
// The agent keeps nothing on disk, so it takes the other agents' word, and what it last left in its cell's store.
type ages struct {
	*Options
	started time.Time
	// since has the start of each fault that was open at this agent's own, in Unix milliseconds.
	since map[subject]int64
}

// subject is a replica, or with none a whole shard. Its age runs on through a change of fault.
type subject struct{ shard, replica string }

// recall asks the other agents what this agent's last run told them. If all of a cell's agents have restarted,
// nothing else says how old that cell's faults are.
func (a *ages) recall(peers []*peer) {
	request := &api.DigestRequest{Fleet: a.Config.Fleet, Recall: a.Self.GetName()}
	sched.Each(a.Sched, peers, func(p *peer) {
		if packed := new(api.PackedDigest); p.at.Name != a.Self.GetName() && a.Net.Call(p.at, request, packed, peerTimeout()) == nil {
			a.inherit([]*agentReport{{digest: packed.GetDigest()}})
		}
	})
}

// inherit notes the faults that others have seen since before this agent started.
func (a *ages) inherit(heard []*agentReport) {
	if a.Sched.Wall().Sub(a.started) > inheritWithin {
		return
	}
	sched.Each(a.Sched, heard, func(t *agentReport) { a.Sched.Outside(t.decode) })
	for _, t := range heard {
		a.take(t.said.GetFaults())
	}
}

func (a *ages) take(faults []*api.Fault) {
	for _, f := range faults {
		if s, since := (subject{f.GetShard(), f.GetReplica()}), f.GetSinceUnixMs(); since < cmp.Or(a.since[s], a.started.UnixMilli()) {
			a.since[s] = since
		}
	}
}

// keep reads the ages that this agent's last run stored, and then stores this run's. They are all that is left when every agent restarts at once.
func (a *ages) keep() {
	stored, at, err := a.Stores.OpenFaults(a.Self)
	for ; err != nil; stored, at, err = a.Stores.OpenFaults(a.Self) {
		a.Sched.Sleep(storeAgesEvery / 5)
	}
	if a.started.Sub(at) < storedAgesLast {
		a.take(stored)
	}
	for {
		a.Sched.Sleep(storeAgesEvery)
		var old []*api.Fault
		for _, f := range a.backdate(a.Agent.Survey("").GetFaults()) {
			if a.Sched.Wall().Sub(time.UnixMilli(f.GetSinceUnixMs())) >= storeAgesEvery && len(old) < maxStoredAges {
				old = append(old, &api.Fault{Shard: f.GetShard(), Replica: f.GetReplica(), SinceUnixMs: f.GetSinceUnixMs()})
			}
		}
		if len(old)+len(stored) > 0 && a.Stores.PutOpenFaults(a.Self, old) == nil {
			stored = old
		}
	}
}

// backdate gives their true ages to the faults that this agent found as it started.
func (a *ages) backdate(faults []*api.Fault) []*api.Fault {
	for i, f := range faults {
		since, known := a.since[subject{f.GetShard(), f.GetReplica()}]
		if known && f.GetSinceUnixMs() < a.started.Add(inheritWithin).UnixMilli() {
			faults[i] = f.CloneVT()
			faults[i].SinceUnixMs = since
		}
	}
	return faults
}
