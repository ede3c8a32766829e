package console

import (
	"cmp"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
)

// inheritWithin is how soon after its start an agent must find a fault, for that to count as one that was open before.
const inheritWithin = 10 * time.Second

// ages keeps a fault's age from starting again with this agent, which would put off the alerts on it.
// The agent keeps nothing on disk, so it takes the other agents' word.
type ages struct {
	started time.Time
	// since has the start of each fault that was open at this agent's own, in Unix milliseconds.
	since map[subject]int64
}

// subject is a replica, or with none a whole shard. Its age runs on through a change of fault.
type subject struct{ shard, replica string }

// recall asks the others what this agent's last run told them, which is all that is left if its whole cell's agents have restarted.
func (c *Console) recall() {
	request := &api.DigestRequest{Fleet: c.Config.Fleet, Recall: c.Self.GetName()}
	sched.Each(c.Sched, c.peers, func(p *peer) {
		if packed := new(api.PackedDigest); p.at.Name != c.Self.GetName() && c.Net.Call(p.at, request, packed, peerTimeout()) == nil {
			c.inherit([]*testimony{{digest: packed.GetDigest()}})
		}
	})
}

// inherit notes the faults that others have seen since before this agent started.
func (c *Console) inherit(heard []*testimony) {
	a := &c.ages
	if c.Sched.Wall().Sub(a.started) > inheritWithin {
		return
	}
	sched.Each(c.Sched, heard, func(t *testimony) { c.Sched.Outside(t.decode) })
	for _, t := range heard {
		for _, f := range t.said.GetFaults() {
			if s, since := (subject{f.GetShard(), f.GetReplica()}), f.GetSinceUnixMs(); since < cmp.Or(a.since[s], a.started.UnixMilli()) {
				a.since[s] = since
			}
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
