package follower

import (
	"errors"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/peer"
	"cellmend/internal/guard/revert"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// errGap means that an answer of a pipeline will never come, or that the primary has forgotten the pipeline.
var errGap = errors.New("the primary's answers do not follow each other")

// pipeline is a time in which a stream has several fetches under way. The primary gives each what comes after its last answer.
// They may arrive in any order, and are taken in that of their stamps.
// After any failure the rest are dropped, and a lone fetch goes on from the log's end.
type pipeline struct {
	*stream
	// first is the stamp of the answer that it goes on from.
	first uint64
	// fetchers counts the coroutines, and busy has the numbers that they go by.
	fetchers int
	busy     [revert.MostUnstamped]bool
	// wanted is how many there should be.
	wanted int
	// The latest fetch gave the primary this position and this round.
	acknowledged shard.Position
	echoed       uint64
	// early wakes the fetchers whose answers wait for an earlier one, by the numbers of their stamps.
	early [revert.MostUnstamped]sched.Signal
	// waiting lists those numbers, and taking is set while an answer has its turn.
	waiting []uint64
	taking  bool

	ended bool
	// failed is the fetch that ended it, with failure.
	failed  transfer.Request
	failure error
	rested  sched.Signal
}

// pipeline returns once one fetch at a time will do again, or has to.
func (s *stream) pipeline() error {
	p := &pipeline{stream: s, first: s.stampNumber, wanted: 2}
	p.deepen()
	sched.Until(s.Sched, &p.rested, sched.Forever, func() bool { return p.ended && !p.taking })
	if p.failure == nil || errors.Is(p.failure, errGap) {
		return nil
	}
	return s.outlast(p.failed, p.failure)
}

func (p *pipeline) deepen() {
	for number := 0; p.fetchers < min(p.wanted, len(p.busy)); number++ {
		if !p.busy[number] {
			p.fetchers, p.busy[number] = p.fetchers+1, true
			p.Sched.Go(func() { p.keepFetching(number) })
		}
	}
}

func (p *pipeline) end(made transfer.Request, failure error) {
	if !p.ended {
		p.ended, p.failed, p.failure = true, made, failure
	}
	for i := range p.early {
		p.early[i].Broadcast()
	}
	p.rested.Broadcast()
}

func (p *pipeline) keepFetching(number int) {
	by := &fetcher{stream: number}
	for !p.ended {
		made, batch, err := p.fetchInTurn(by)
		if err != nil || p.ended {
			p.end(made, err)
			return
		}
		p.wanted = p.depth.wanted(p.fetchers, made, batch)
		// The other fetches may all be held, so it is for this fetcher to acknowledge its batch, unless more is on its way.
		owes := p.Promise.Position() != p.acknowledged || p.round != p.echoed
		more := batch.GetChunk() != nil && batch.GetEnd().GetIndex() > p.Promise.Position().Index
		switch {
		case p.wanted == 1 && p.fetchers == 1:
			p.end(made, nil)
		case p.wanted < p.fetchers && (!owes || more):
			p.fetchers, p.busy[number] = p.fetchers-1, false
			return
		default:
			p.deepen()
		}
	}
}

// fetchInTurn makes a fetch, and takes its answer after all those that the primary gave before.
func (p *pipeline) fetchInTurn(by *fetcher) (made transfer.Request, batch *api.Batch, err error) {
	if err = p.Allowed(); err == nil {
		made, batch, err = p.fetch(by, p)
	}
	if api.Refused(err, api.Code_CODE_BUSY) || err == nil && !p.awaitTurn(made, batch) {
		err = errGap
	}
	if err == nil {
		err = p.Allowed()
	}
	if err != nil {
		return made, nil, err
	}
	p.taking = true
	err = p.take(made, p.Promise.Position(), batch)
	if p.taking = false; p.fetchers > 1 {
		p.askedAt = p.Sched.Now() // the others are still under way, and one may have been lost
	}
	p.signalFor(p.stampNumber + 1).Broadcast()
	return made, batch, err
}

func (p *pipeline) signalFor(stamp uint64) *sched.Signal { return &p.early[stamp%uint64(len(p.early))] }

// awaitTurn reports whether a batch is the next. A primary that was reverted uses its numbers again, but not its nonces.
func (p *pipeline) awaitTurn(made transfer.Request, batch *api.Batch) bool {
	number := batch.GetStamp().GetNumber()
	due := func() bool { return p.ended || !p.taking && number <= p.stampNumber+1 }
	p.waiting = append(p.waiting, number)
	defer func() { p.waiting = slices.DeleteFunc(p.waiting, func(n uint64) bool { return n == number }) }()
	// A request that reached the primary twice has used up a number that no fetcher will bring.
	if len(p.waiting) == p.fetchers && slices.Min(p.waiting) > p.stampNumber+1 {
		return false
	}
	for seen := p.stampNumber; !sched.Until(p.Sched, p.signalFor(number), made.Timeout-made.Wait, due); seen = p.stampNumber {
		if !p.taking && seen == p.stampNumber {
			return false
		}
	}
	return !p.ended && number == p.stampNumber+1 && batch.GetFollows() == p.stampNonce
}

// bulkTrips is how many round trips of the disk's work are worth having under way, on a link that loses packets.
const bulkTrips = 6

// depthGauge decides how many fetches a stream has under way. Only speed depends on it.
type depthGauge struct {
	*env.Env
	intake *transfer.Intake
	floor  peer.Floor
	// appendTook is how long the disk took over the latest chunk.
	appendTook time.Duration
}

// note takes a batch that the disk has had since began.
func (g *depthGauge) note(began time.Time, roundTrip time.Duration, batch *api.Batch) {
	if batch.GetChunk() != nil {
		g.appendTook = g.Sched.Now().Sub(began)
	}
	g.floor.Note(began, roundTrip)
}

// wanted returns how many fetches there should be, once one of so many has had a batch.
func (g *depthGauge) wanted(fetchers int, made transfer.Request, batch *api.Batch) int {
	roundTrip, held := g.floor.RoundTrip(), env.FromMicros(batch.GetHeldMicros())
	appends := int(roundTrip / max(g.appendTook, time.Microsecond))
	small := min(max(appends, 1), timing.Overlapping(roundTrip))
	switch size := len(batch.GetChunk().GetData()); {
	case g.Slack() > 0:
		return 1
	case made.Lane.IsBulk() && made.Filled(size) && timing.Overlapping(roundTrip) == 1:
		return min(g.intake.Depth(), 2) // one is read and sent while the other is stored
	case made.Lane.IsBulk() && made.Filled(size):
		return max(min(g.intake.Depth(), 2+bulkTrips*appends), min(fetchers, small))
	case size > 0 && held < roundTrip/2:
		return min(fetchers+1, small) // entries were waiting for a fetch
	case held > 2*roundTrip || size == 0:
		return min(max(fetchers-1, 1), small)
	}
	return min(fetchers, small)
}
