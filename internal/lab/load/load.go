package load

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/lab/history"
)

// The mix of writes. Counters show a write applied twice, entries carry the
// values, and registers are few and contended, for the search for a linearization.
const (
	registerShare = 0.05
	entryShare    = 0.45
)

const (
	// tick is how often requests that have come due are sent.
	tick = time.Millisecond
	// usualLag is how far behind the clients may be when the load ends. What came due earlier is recorded as unsent.
	usualLag = 100 * time.Millisecond
	// requestTimeout is how long a client waits, through any failover.
	requestTimeout = 10 * time.Second
	// A write past either of these limits is refused by the client itself.
	maxInFlight      = 1 << 17
	maxShardInFlight = 4096
	maxCounters      = 1024
	// maxEntryBytes bounds the entries of one shard.
	maxEntryBytes = 32 << 20
)

// Options configure one machine's load.
type Options struct {
	Database Database
	Profile  Profile
	Seed     uint64
	// Machine keeps this machine's keys apart from the others'.
	Machine int
	// Shards is the whole fleet, and Owns says which this machine drives.
	Shards []string
	Owns   func(shard int) bool
	// Primary finds a shard's primary, or returns nil, for a clinging client.
	Primary func(ctx context.Context, shard string) *api.Member
	Record  func(history.Op)
}

// Load is one machine's clients.
type Load struct {
	Options
	// prober is a client that no partition cuts.
	prober  Client
	clients []Client
	crowd   crowd
	shards  []*shardKeys
	byName  map[string]*shardKeys
	// epoch makes times monotonic.
	epoch    time.Time
	serial   atomic.Uint64
	inFlight atomic.Int64
	running  sync.WaitGroup
}

// New connects the clients.
func New(ctx context.Context, options Options) (*Load, error) {
	l := &Load{Options: options, epoch: time.Now(), byName: map[string]*shardKeys{}}
	var bytes, weight float64
	for _, size := range l.Profile.Values {
		bytes, weight = bytes+size.Weight*float64(size.Bytes), weight+size.Weight
	}
	entries := min(l.Profile.Keys, int(maxEntryBytes/(bytes/weight)))
	for i, name := range l.Shards {
		s := newShardKeys(l, uint32(i), name, entries)
		l.shards, l.byName[name] = append(l.shards, s), s
	}
	var err error
	if l.prober, err = l.Database.Connect(ctx, ""); err != nil {
		return nil, err
	}
	for _, cell := range l.Profile.Cells {
		client, err := l.Database.Connect(ctx, cell)
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
		l.clients = append(l.clients, client)
	}
	return l, nil
}

// Close disconnects the clients.
func (l *Load) Close() error {
	errs := []error{l.prober.Close()}
	for _, client := range slices.Concat(l.clients, l.crowd.idle) {
		errs = append(errs, client.Close())
	}
	for _, s := range l.shards {
		errs = append(errs, s.clinger.close())
	}
	return errors.Join(errs...)
}

func (l *Load) stamp(t time.Time) int64 { return l.epoch.UnixNano() + int64(t.Sub(l.epoch)) }

func (l *Load) now() int64 { return l.stamp(time.Now()) }

// Run sends requests as they come due, whether or not earlier ones have been
// answered, from start until ctx ends. It returns when all have ended.
func (l *Load) Run(ctx context.Context, start time.Time) {
	defer l.running.Wait()
	if l.Profile.Crowd != (Crowd{}) {
		l.running.Go(func() { l.stir(ctx) })
	}
	g := generator{
		Load: l, random: rand.New(rand.NewPCG(l.Seed, ^uint64(l.Machine))),
		counters: zipf(min(l.Profile.Keys, maxCounters), l.Profile.KeySkew), heat: heat{period: -1}, work: make(chan func()),
	}
	for _, size := range l.Profile.Values {
		g.sizes = g.sizes.with(size.Weight)
	}
	defer close(g.work)
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for sent := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			end := time.Now()
			if deadline, has := ctx.Deadline(); has && deadline.Before(end) {
				end = deadline
			}
			for g.ended = true; sent+usualLag <= end.Sub(start); sent += tick {
				g.send(sent, l.stamp(start.Add(sent+tick)))
			}
			return
		case <-ticker.C:
		}
		for elapsed := time.Since(start); sent+tick <= elapsed && ctx.Err() == nil; sent += tick {
			g.send(sent, l.stamp(start.Add(sent+tick)))
		}
	}
}

// generator makes a Load's random choices.
type generator struct {
	*Load
	random          *rand.Rand
	heat            heat
	counters, sizes weights
	// writes and reads are what has come due and has not been sent.
	writes, reads float64
	// ended says that requests are only recorded, as unsent.
	ended bool
	// work goes to a worker that is idle.
	work chan func()
	// deadline is shared by the requests that begin before renewal.
	deadline context.Context
	renewal  time.Time
}

// send starts the requests of one tick.
func (g *generator) send(at time.Duration, due int64) {
	if period := int64(at / g.Profile.HotFor); period != g.heat.period {
		g.heat = g.Profile.heatIn(period, g.Seed, len(g.shards), g.Owns)
	}
	more := g.Profile.RateAt(at) * g.heat.share * tick.Seconds()
	for g.writes += more; g.writes >= 1; g.writes-- {
		g.start(history.Write, due)
	}
	for g.reads += more * g.Profile.Reads; g.reads >= 1; g.reads-- {
		g.start(history.Read, due)
	}
}

func (g *generator) start(verb history.Verb, due int64) {
	s := g.shards[g.heat.shards[g.heat.weights.draw(g.random)]]
	counter := uint32((g.counters.draw(g.random) + g.heat.keyShift) % len(g.counters))
	op := history.Op{Verb: verb, Family: history.Counter, Shard: s.index, Key: counter, Call: due}
	mix, size := g.random.Float64(), g.Profile.Values[g.sizes.draw(g.random)].Bytes
	cell, clings := g.random.IntN(len(g.clients)), g.random.Float64() < g.Profile.Clinging
	if g.ended {
		op.Flags = history.Unsent
	}
	if g.ended || g.inFlight.Load() >= maxInFlight || int(s.inFlight.Load()) >= cmp.Or(g.Profile.Backlog, maxShardInFlight) {
		op.Outcome, op.Return = history.Refused, g.now()
		g.Record(op)
		return
	}
	s.requestBegan()
	ctx, client := g.requestContext(), g.clients[cell]
	run := func(client Client) {
		useCounter := func() {
			s.begin(ctx, client, op, 0, func(op history.Op, err error) {
				if op.Verb == history.Write { // a read is load only: the register was too busy to be judged
					s.finish(op, err)
				}
				s.requestEnded()
			})
		}
		switch {
		case (verb == history.Read || mix < registerShare) && s.useRegister(ctx, client, verb, counter%registers):
		case verb == history.Write && mix > 1-entryShare && !clings:
			s.writeEntry(ctx, client, due, size, useCounter)
		default:
			useCounter()
		}
	}
	switch _, starts := client.(Starter); {
	case clings:
		g.dispatch(func() { run(s.clinger.client(ctx, g.Profile.Cells[cell], client)) })
	case starts:
		run(client)
	default:
		g.dispatch(func() { run(client) })
	}
}

// requestContext ends requestTimeout after the present tick began. Requests outlive
// Run's context, so that none is left unknown by the drill's end.
func (g *generator) requestContext() context.Context {
	if now := time.Now(); now.After(g.renewal) {
		var cancel context.CancelFunc
		g.deadline, cancel = context.WithTimeout(context.Background(), requestTimeout)
		context.AfterFunc(g.deadline, cancel)
		g.renewal = now.Add(tick)
	}
	return g.deadline
}

// dispatch runs a request at once. Workers stay for the next, since growing a new stack cost a tenth of a request.
func (g *generator) dispatch(request func()) {
	select {
	case g.work <- request:
	default:
		g.running.Go(func() {
			for more := true; more; request, more = <-g.work {
				request()
			}
		})
	}
}
