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
	// roundTrip is how long its latest greeting took.
	roundTrip time.Duration
}

var errLate = errors.New("no answer in time")

// agentReport is what one agent said when the console gathered a view of the fleet.
type agentReport struct {
	agent, cell string
	// unreachable is empty if digest is fresh. Otherwise digest is the last one, or nil.
	unreachable string
	digest      []byte
	given       time.Time
	// silent means that it is not merely late: a whole call has gone unanswered.
	silent bool
	// stopped means that its port was closed just now.
	stopped bool
	// said is digest decoded, or nil if the agent has never answered.
	said *api.Digest
}

func (t *agentReport) decode() {
	if size, err := s2.DecodedLen(t.digest); err != nil || size > maxDigest {
		return
	}
	plain, err := s2.Decode(nil, t.digest)
	if said := new(api.Digest); err == nil && said.UnmarshalVT(plain) == nil {
		t.said = said
		t.redateFaults()
	}
}

// redateFaults dates the faults by this agent's clock, if the other's differs by more than a digest's journey explains.
func (t *agentReport) redateFaults() {
	const plainlyOff = 5 * time.Second
	ahead := time.UnixMilli(t.said.GetNowUnixMs()).Sub(t.given)
	if t.said.GetNowUnixMs() == 0 || t.given.IsZero() || ahead.Abs() < plainlyOff {
		return
	}
	for _, f := range t.said.GetFaults() {
		f.SinceUnixMs -= ahead.Milliseconds()
	}
}

func (t *agentReport) fresh() bool { return t.unreachable == "" }

// reply is one agent's answer to askAgents, or its failure to give one.
type reply[T any] struct {
	peer   *peer
	answer T
	err    error
	took   time.Duration
}

// askAgents asks every agent at once, and returns when each has answered or has had
// its time. The calls still open then go on in the background. work is how long
// an agent may need before it answers, and workIfLate the same for one that is late.
func askAgents[T any](c *Console, work, workIfLate time.Duration, ask func(*peer) (T, error)) []reply[T] {
	replies := make([]reply[T], len(c.peers))
	var arrived sched.Signal
	start := c.Sched.Now()
	for i, p := range c.peers {
		replies[i] = reply[T]{peer: p, err: errLate}
		c.Sched.Go(func() {
			answer, err := ask(p)
			replies[i], p.late = reply[T]{p, answer, err, c.Sched.Now().Sub(start)}, p.late && err != nil
			arrived.Broadcast()
		})
	}
	// An agent is as far away as the network allows, until another of its cell shows how far that is.
	allowed := func(p *peer) time.Duration {
		if p.late {
			return p.roundTrip + workIfLate
		}
		distance := longestRoundTrip()
		for _, r := range replies {
			if r.err == nil && r.peer.cell == p.cell {
				distance = min(distance, r.took)
			}
		}
		return max(distance, p.roundTrip) + work
	}
	for {
		var longest time.Duration
		for _, r := range replies {
			if errors.Is(r.err, errLate) {
				longest = max(longest, allowed(r.peer))
			}
		}
		left := longest - c.Sched.Now().Sub(start)
		if left <= 0 {
			break
		}
		c.Sched.Wait(&arrived, left)
	}
	for _, r := range replies {
		r.peer.late = r.peer.late || errors.Is(r.err, errLate)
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
func (c *Console) gather(shard string, withStoreMembers bool) []*agentReport {
	request := &api.DigestRequest{Fleet: c.Config.Fleet, Shard: shard, WithStoreMembers: withStoreMembers}
	replies := askAgents(c, patience, patienceForLate, func(p *peer) ([]byte, error) {
		asked := c.Sched.Now()
		packed, err := call(c, p, request, peerTimeout(), c.digest)
		if err != nil {
			return nil, err
		}
		if c.Gateways != nil {
			c.Gateways.Learn(packed.GetGateways(), c.Sched.Now().Sub(asked))
		}
		for _, hold := range packed.GetHolds() {
			c.Directory.LearnHold(hold)
		}
		if shard == "" {
			p.digest, p.given = packed.GetDigest(), c.Sched.Wall()
		}
		return packed.GetDigest(), nil
	})
	heard := make([]*agentReport, len(replies))
	for i, r := range replies {
		heard[i] = &agentReport{agent: r.peer.at.Name, cell: r.peer.cell, digest: r.answer, given: c.Sched.Wall(), silent: r.peer.silent}
		if r.err != nil {
			heard[i].unreachable, heard[i].digest, heard[i].given = r.err.Error(), r.peer.digest, r.peer.given
			heard[i].stopped = errors.Is(r.err, transport.ErrDown)
		}
	}
	return heard
}

// keepInTouch gives the agent something to show of a cell that is cut off before anyone has asked about it.
func (c *Console) keepInTouch() {
	for wait := firstTouch; ; wait = min(2*wait, touchInterval) {
		c.Sched.Sleep(sched.Jitter(c.Sched, wait))
		c.ages.inherit(c.gather("", false))
		sched.Each(c.Sched, c.peers, c.recallDigest)
		if !slices.ContainsFunc(c.peers, func(p *peer) bool { return p.digest == nil }) {
			wait = touchInterval
		}
	}
}

// recallDigest asks the other agents for the last digest of one that has not answered since this one started.
// Nothing else names the observers of a cell that was lost before then.
func (c *Console) recallDigest(of *peer) {
	request := &api.DigestRequest{Fleet: c.Config.Fleet, Recall: of.at.Name}
	for _, p := range c.peers {
		if of.digest != nil || p == of || p.silent || p.late {
			continue
		}
		if packed, err := call(c, p, request, peerTimeout(), c.digest); err == nil && packed.GetAgeMs() > 0 && of.digest == nil {
			of.digest, of.given = packed.GetDigest(), c.Sched.Wall().Add(-time.Duration(packed.GetAgeMs())*time.Millisecond)
		}
	}
}

// keepGreeting finds out who is silent and who is far before a report has to wait for them.
func (c *Console) keepGreeting() {
	for {
		c.Sched.Sleep(sched.Jitter(c.Sched, greetInterval))
		askAgents(c, patience, 0, func(p *peer) (*api.Hello, error) {
			start := c.Sched.Now()
			hello, err := call(c, p, &api.HelloRequest{Fleet: c.Config.Fleet}, peerTimeout(), c.hello)
			if err == nil {
				p.roundTrip = min(c.Sched.Now().Sub(start), longestRoundTrip())
			}
			return hello, err
		})
	}
}
