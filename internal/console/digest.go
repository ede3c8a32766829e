package console

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// Reading is this agent's own view, for its metrics.
type Reading struct {
	Now    time.Time
	Cell   string
	Digest *api.Digest
	Holds  []*api.Hold
	// Answering counts, for each cell, the agents that answered this one's last call.
	Answering map[string]int
	// Exposed counts the fleet's shards whose record is older than the global store's reopening.
	Exposed int
	// Outages has the shards that this agent watches and has found down, by the test that `status` uses.
	Outages map[string]Outage
	// Replicas are those for which it is the first of its cell's agents.
	Replicas []ReplicaReading
}

// Outage is how long a shard has been down, and why.
type Outage struct {
	Length time.Duration
	Cause  string
}

// ReplicaReading is one replica in a Reading.
type ReplicaReading struct {
	*api.Sighting
	// Role is primary, follower or observer, or empty if the replica has never said. Working says that it plays that part.
	Role    string
	Working bool
	// Lag is the age of the oldest entry that a follower has yet to apply, if LagKnown is set.
	Lag      time.Duration
	LagKnown bool
}

func readReplicas(sightings []*api.Sighting) (replicas []ReplicaReading) {
	for _, s := range sightings {
		if condition := conditionOf(s); !s.GetSecond() {
			working := condition == api.Condition_CONDITION_SERVING || condition == api.Condition_CONDITION_FOLLOWING
			lag, known := timeLagOf(s)
			replicas = append(replicas, ReplicaReading{s, shard.Role(s.GetStatus().GetRecord(), s.GetMember().GetId()), working, lag, known})
		}
	}
	return replicas
}

// Read asks no other process.
func (c *Console) Read() *Reading {
	reading := &Reading{Now: c.Sched.Wall(), Cell: c.Self.GetCell(), Holds: c.Holds(), Answering: map[string]int{}, Outages: c.outages.certain()}
	for _, p := range c.peers {
		answering := reading.Answering[p.cell]
		if !p.silent {
			answering++
		}
		reading.Answering[p.cell] = answering
	}
	survey := c.surveyPresent()
	reading.Digest = c.digestOf(survey, "")
	c.Sched.Outside(func() {
		reading.Replicas = readReplicas(survey.GetReplicas())
		addOpenings(reading.Outages, survey.GetReplicas())
	})
	if epoch := reading.Digest.GetEpoch(); epoch > 0 {
		fleet := c.Directory.Fleet()
		c.Sched.Outside(func() {
			for s := range fleet {
				if record := s.Record(); exposed(record.GetTerm(), epoch) && !shard.Removed(record) {
					reading.Exposed++
				}
			}
		})
	}
	return reading
}

// exposed reports whether a shard's term is from before the global store was last reopened.
func exposed(term, epoch uint64) bool { return term != 0 && shard.ReopenedSince(term, epoch) }

func (c *Console) digest(request *api.DigestRequest) (*api.PackedDigest, error) {
	if err := c.checkFleet(request.GetFleet()); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(c.peers, func(p *peer) bool { return p.at.Name == request.GetRecall() }); i >= 0 {
		recalled := &api.PackedDigest{Digest: c.peers[i].digest}
		if recalled.GetDigest() != nil {
			recalled.AgeMs = uint64(max(c.Sched.Wall().Sub(c.peers[i].given).Milliseconds(), 1))
		}
		return recalled, nil
	}
	var members findings
	if request.GetWithStoreMembers() {
		members = c.members.ask()
	}
	packed := &api.PackedDigest{Holds: c.Directory.Holds()}
	var err error
	if request.GetShard() != "" {
		packed.Digest, err = c.pack(request.GetShard(), members)
		return packed, err
	}
	s := &c.summary
	sched.Until(c.Sched, &s.made, sched.Forever, func() bool { return !s.making })
	if began := c.Sched.Now(); !began.Before(s.ends) || members != nil && !maps.EqualFunc(members, s.members, finding.equal) {
		s.making = true
		s.packed, s.err = c.pack("", members)
		s.making, s.members, s.ends = false, maps.Clone(members), c.Sched.Now().Add(restAfter(c.Sched.Now().Sub(began)))
		s.made.Broadcast()
	}
	if packed.Digest = s.packed; c.Gateways != nil {
		packed.Gateways = c.Gateways.News()
	}
	return packed, s.err
}

// summary is this agent's latest digest of all that it watches. Every other agent may want one at once, so it serves until ends.
type summary struct {
	packed  []byte
	err     error
	members findings
	ends    time.Time
	making  bool
	made    sched.Signal
}

func (c *Console) pack(shard string, members findings) (packed []byte, err error) {
	digest := c.summarise(shard)
	members.addTo(digest)
	c.Sched.Outside(func() {
		var plain []byte
		plain, err = digest.MarshalVT()
		packed = s2.EncodeBetter(nil, plain)
	})
	return packed, err
}

// summarise cuts down this agent's own view of one shard, or of all for "".
func (c *Console) summarise(name string) *api.Digest { return c.digestOf(c.Agent.Survey(name), name) }

func (c *Console) digestOf(survey *api.Survey, name string) *api.Digest {
	digest := &api.Digest{
		GlobalStore: survey.GetGlobalStore(), CellStore: survey.GetCellStore(), Faults: c.ages.backdate(survey.GetFaults()),
		Ready: c.Agent.Ready(), Epoch: c.Global.Epoch(), Build: c.Self.GetBuild(), Machines: survey.GetMachines(),
		NowUnixMs: c.Sched.Wall().UnixMilli(),
	}
	if name != "" {
		digest.Sightings = survey.GetReplicas()
	}
	for _, host := range c.Directory.Hosts() {
		switch {
		case host.Host.GetRemoved():
		case !host.Alive:
			digest.HostsDown = append(digest.HostsDown, host.Host.GetName())
		case name == "":
			digest.Hosts = append(digest.Hosts, host.Host)
		}
	}
	c.Sched.Outside(func() {
		if name == "" && c.Desk != nil {
			digest.Parts, digest.RefusesJoins = c.Desk.Reports(), refusesJoins(digest.GetHosts(), survey.GetReplicas())
		}
		digest.Replicas = make([]*api.Glance, len(survey.GetReplicas()))
		for i, sighting := range survey.GetReplicas() {
			digest.Replicas[i] = glance(sighting)
		}
	})
	return digest
}

func glance(s *api.Sighting) *api.Glance {
	status := s.GetStatus()
	g := &api.Glance{
		Shard: s.GetShard(), Replica: s.GetMember().GetId(), Host: s.GetMember().GetHost(),
		Condition: conditionOf(s), Term: status.GetRecord().GetTerm(), Wanted: s.GetWanted(), Pinned: s.GetPinned(),
	}
	if !answers(s) {
		return g
	}
	g.Build, g.SlowDisk = status.GetBuild(), fault.SlowDisk(timing.Default(), status)
	g.PrimaryShutOut, g.ContactOld = status.GetPrimaryShutOut(), contactOld(status, s.GetAgeMs())
	g.FarLag, g.WriteRate = farLagOf(s), s.GetWriteRate()
	g.Millicores, g.Outgrown, g.DataBytes = s.Millicores, s.GetOutgrown(), status.GetDataBytes()
	if declared := status.GetDeclared(); declared.GetRevision() > 0 {
		g.Declared = declared
	}
	if backups := status.GetBackups(); backups.SizeVT() > 0 {
		g.Backups = backups
	}
	// These are no trouble by themselves, but bear on the shard's.
	suggestive := status.GetPrimaryTrouble() != "" || status.GetPrimaryPort() != "" || status.GetPrimaryPortDoubted() || len(status.GetVitals().GetLinks()) > 0 || status.GetBacklogged()
	if g.GetCondition() == api.Condition_CONDITION_IDLE || troubled(status) || suggestive {
		g.Status = status.CloneVT()
		g.Status.Identity, g.Status.Followers, g.Status.Heard = nil, nil, nil
		g.Status.Complaint = ""
		g.Status.Record = &api.Record{Term: g.GetTerm(), Primary: status.GetRecord().GetPrimary()}
	}
	return g
}

// answers reports whether a sighting has an answer that stands for the replica's present state.
func answers(s *api.Sighting) bool {
	return s.GetUnreachable() == "" && s.GetStatus() != nil && time.Duration(s.GetAgeMs())*time.Millisecond <= sightingLife()
}

// contactOld reports whether a replica, whose answer has some age, has gone too long without word of the other side of its shard's write quorum.
// One that is short of processors, or keeps being paused, may take much longer than that to find fault with the silence itself.
func contactOld(s *api.Status, ageMs uint32) bool {
	return (time.Duration(s.GetVitals().GetUnheardMs())+time.Duration(ageMs))*time.Millisecond > sightingLife()
}

// conditionOf says what part a replica plays in its shard's writes.
func conditionOf(s *api.Sighting) api.Condition {
	switch status := s.GetStatus(); {
	case s.GetUnreachable() != "":
		return api.Condition_CONDITION_UNREACHABLE
	case !answers(s):
		return api.Condition_CONDITION_UNKNOWN
	case status.GetServing() && fault.Outage(status) == "":
		return api.Condition_CONDITION_SERVING
	case acknowledges(status):
		return api.Condition_CONDITION_FOLLOWING
	default:
		return api.Condition_CONDITION_IDLE
	}
}

// acknowledges reports whether a follower counts toward its primary's write quorum.
func acknowledges(s *api.Status) bool {
	return s.GetStreaming() && s.GetContact() == api.Contact_CONTACT_OK && !s.GetPrimaryOverdue() && fault.Acknowledges(s)
}

// troubled reports whether a replica finds fault with itself, though it may play its part.
func troubled(s *api.Status) bool {
	return s.GetFlow() != api.Flow_FLOW_OK || s.GetStarting() ||
		cmp.Or(s.GetUnusable(), s.GetDatabaseError(), s.GetShutOut(), s.GetOutOfRoom(), s.GetClientsWait()) != ""
}
