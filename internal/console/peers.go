package console

import (
	"errors"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// touchInterval is how often an agent asks the others unprompted, so that it has
// something to show of a cell that is cut off before anyone has asked about it.
// Until it has heard from them all it asks sooner, from firstTouch and doubling.
const touchInterval, firstTouch = 15 * time.Second, 250 * time.Millisecond

// maxDigest bounds what a digest may claim to unpack to.
const maxDigest = 64 << 20

// peer is an agent of the fleet, this one included.
type peer struct {
	at   transport.Endpoint
	cell string
	// digest is its last whole one, still packed, and given when it came.
	digest []byte
	given  time.Time
	// silent means that its last call that ended got no answer.
	silent bool
	// late means that it missed a report, and has not answered since.
	late bool
}

var errLate = errors.New("no answer in time")

// testimony is what one agent said for one report.
type testimony struct {
	agent, cell string
	// unreachable is empty if digest is fresh. Otherwise digest is the last one, or nil.
	unreachable string
	digest      []byte
	given       time.Time
	// said is digest decoded, or nil if the agent has never answered.
	said *api.Digest
}

func (t *testimony) decode() {
	if size, err := s2.DecodedLen(t.digest); err != nil || size > maxDigest {
		return
	}
	plain, err := s2.Decode(nil, t.digest)
	if said := new(api.Digest); err == nil && said.UnmarshalVT(plain) == nil {
		t.said = said
	}
}

func (t *testimony) fresh() bool { return t.unreachable == "" }

// reply is one peer's part in a canvass.
type reply[T any] struct {
	peer   *peer
	answer T
	err    error
}

// canvass asks every agent at once, and returns what has come after wait, or after
// waitForLate if only agents that were late last time are missing. The calls still
// open then go on in the background.
func canvass[T any](c *Console, wait, waitForLate time.Duration, ask func(*peer) (T, error)) []reply[T] {
	replies := make([]reply[T], len(c.peers))
	var arrived sched.Signal
	start := c.Sched.Now()
	for i, p := range c.peers {
		replies[i] = reply[T]{peer: p, err: errLate}
		c.Sched.Go(func() {
			answer, err := ask(p)
			replies[i], p.late = reply[T]{p, answer, err}, p.late && err != nil
			arrived.Broadcast()
		})
	}
	missing := func(r reply[T]) bool { return errors.Is(r.err, errLate) }
	sched.Until(c.Sched, &arrived, wait, func() bool {
		return !slices.ContainsFunc(replies, func(r reply[T]) bool { return missing(r) && !r.peer.late })
	})
	sched.Until(c.Sched, &arrived, waitForLate-c.Sched.Now().Sub(start), func() bool { return !slices.ContainsFunc(replies, missing) })
	for _, r := range replies {
		r.peer.late = r.peer.late || missing(r)
	}
	return slices.Clone(replies)
}

// call asks a peer, or runs local in place of a call to this agent itself.
func call[A any, Answer interface {
	*A
	transport.Message
}, Request transport.Message](c *Console, p *peer, request Request, timeout time.Duration, local func(Request) (Answer, error)) (Answer, error) {
	if p.at.Name == c.Self.GetName() {
		return local(request)
	}
	answer := Answer(new(A))
	err := c.Net.Call(p.at, request, answer, timeout)
	p.silent = errors.Is(err, transport.ErrSilent) || errors.Is(err, transport.ErrDown)
	return answer, err
}

// gather collects every agent's digest of one shard, or of all that it watches.
func (c *Console) gather(shard string) []*testimony {
	request := &api.DigestRequest{Fleet: c.Config.Fleet, Shard: shard}
	replies := canvass(c, patience, patienceForLate, func(p *peer) ([]byte, error) {
		packed, err := call(c, p, request, peerTimeout, c.digest)
		if err != nil {
			return nil, err
		}
		for _, hold := range packed.GetHolds() {
			c.Directory.LearnHold(hold)
		}
		if shard == "" {
			p.digest, p.given = packed.GetDigest(), c.Sched.Wall()
		}
		return packed.GetDigest(), nil
	})
	heard := make([]*testimony, len(replies))
	for i, r := range replies {
		heard[i] = &testimony{agent: r.peer.at.Name, cell: r.peer.cell, digest: r.answer, given: c.Sched.Wall()}
		if r.err != nil {
			heard[i].unreachable, heard[i].digest, heard[i].given = r.err.Error(), r.peer.digest, r.peer.given
		}
	}
	return heard
}

func (c *Console) keepInTouch() {
	for wait := firstTouch; ; wait = min(2*wait, touchInterval) {
		c.Sched.Sleep(sched.Jitter(c.Sched, wait))
		c.gather("")
		if !slices.ContainsFunc(c.peers, func(p *peer) bool { return p.digest == nil }) {
			wait = touchInterval
		}
	}
}

// Reading is this agent's own view, for its metrics.
type Reading struct {
	Now    time.Time
	Cell   string
	Digest *api.Digest
	Holds  []*api.Hold
	// Answering counts, for each cell, the agents that answered this one's last call.
	Answering map[string]int
}

// Read asks no other process.
func (c *Console) Read() *Reading {
	reading := &Reading{Now: c.Sched.Wall(), Cell: c.Self.GetCell(), Holds: c.Holds(), Answering: map[string]int{}}
	for _, p := range c.peers {
		answering := reading.Answering[p.cell]
		if !p.silent {
			answering++
		}
		reading.Answering[p.cell] = answering
	}
	reading.Digest = c.summarise("")
	return reading
}

func (c *Console) digest(request *api.DigestRequest) (*api.PackedDigest, error) {
	if err := c.checkFleet(request.GetFleet()); err != nil {
		return nil, err
	}
	packed := &api.PackedDigest{Holds: slices.Clone(c.Directory.Holds())}
	digest := c.summarise(request.GetShard())
	var err error
	c.Sched.Outside(func() {
		var plain []byte
		plain, err = digest.MarshalVT()
		packed.Digest = s2.EncodeBetter(nil, plain)
	})
	return packed, err
}

// summarise cuts down this agent's own view of one shard, or of all for "".
func (c *Console) summarise(shard string) *api.Digest {
	survey := c.Agent.Survey(shard)
	digest := &api.Digest{GlobalStore: survey.GetGlobalStore(), CellStore: survey.GetCellStore(), Faults: survey.GetFaults(), Ready: c.Agent.Ready()}
	if shard != "" {
		digest.Sightings = survey.GetReplicas()
	}
	for _, host := range c.Directory.Hosts() {
		if !host.Alive {
			digest.HostsDown = append(digest.HostsDown, host.Host.GetName())
		}
	}
	c.Sched.Outside(func() {
		digest.Replicas = make([]*api.Glance, len(survey.GetReplicas()))
		for i, sighting := range survey.GetReplicas() {
			digest.Replicas[i] = glance(sighting)
		}
	})
	return digest
}

func glance(s *api.Sighting) *api.Glance {
	return &api.Glance{
		Shard:     s.GetShard(),
		Replica:   s.GetMember().GetId(),
		Host:      s.GetMember().GetHost(),
		Condition: conditionOf(s),
		Term:      s.GetStatus().GetRecord().GetTerm(),
	}
}

// conditionOf says what part a replica plays in its shard's writes.
func conditionOf(s *api.Sighting) api.Condition {
	status, settings := s.GetStatus(), s.GetStatus().GetSettings()
	switch {
	case s.GetUnreachable() != "":
		return api.Condition_CONDITION_UNREACHABLE
	case status == nil:
		return api.Condition_CONDITION_UNKNOWN
	case status.GetDisk() != api.Disk_DISK_OK:
		return api.Condition_CONDITION_IDLE
	case status.GetServing() && !status.GetCutOff() && !settings.GetReadOnly() && settings.GetApply():
		return api.Condition_CONDITION_SERVING
	case status.GetStreaming() && status.GetProven() && settings.GetAck() && status.GetContact() == api.Contact_CONTACT_OK:
		return api.Condition_CONDITION_FOLLOWING
	default:
		return api.Condition_CONDITION_IDLE
	}
}
