package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/internal/lab/history"
)

const (
	crowdTick = 10 * time.Millisecond
	// maxVisits bounds the crowd's requests and logins that are under way. Past it they are recorded as refused.
	maxVisits = 4096
)

// Crowd is the whole fleet's clients that each have one connection, and send little. Their writes are judged like any other.
type Crowd struct {
	// Idle of them stay connected, evenly over the shards. Each writes once in WriteEvery on average, or never if that is 0.
	Idle       int
	WriteEvery time.Duration
	// Logins is how many more connect each second, write once and leave.
	Logins float64
}

// Visitable is a Database that can have a Crowd.
type Visitable interface {
	// Visit returns a client in the cell with at most one connection to each shard. It calls dialled each time that it opens one.
	// Successive numbers spread the clients over the ways in.
	Visit(cell string, number int, dialled func()) Client
}

// crowd is this machine's share of a Crowd.
type crowd struct {
	shards []*shardKeys
	// idle has the clients, which take the shards in turn.
	idle          []Client
	dials, visits atomic.Int64
}

// Gather connects this machine's idle clients, before Run.
func (l *Load) Gather(ctx context.Context) error {
	c := &l.crowd
	for i, s := range l.shards {
		if l.Owns(i) {
			c.shards = append(c.shards, s)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.NumCPU())
	for i := 0; i < l.Profile.Crowd.Idle*len(c.shards)/len(l.shards) && ctx.Err() == nil; i++ {
		client, s := l.visit(i/len(c.shards)+i%len(c.shards), func() { c.dials.Add(1) }), c.shards[i%len(c.shards)]
		if client == nil {
			return errors.New("this engine has no idle clients")
		}
		c.idle = append(c.idle, client)
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			_, err := client.Get(ctx, s.name, s.key(history.Counter, probeKey))
			return err
		})
	}
	err := group.Wait()
	c.dials.Store(0)
	return err
}

func (l *Load) visit(number int, dialled func()) Client {
	database, ok := l.Database.(Visitable)
	if cells := l.Profile.Cells; ok {
		return database.Visit(cells[number%len(cells)], number/len(cells), dialled)
	}
	return nil
}

// Idlers says how many idle clients this machine has, and how often they have had to connect again.
func (l *Load) Idlers() (clients int, redials int64) { return len(l.crowd.idle), l.crowd.dials.Load() }

// stir sends the crowd's writes until ctx ends.
func (l *Load) stir(ctx context.Context) {
	c, profile := &l.crowd, l.Profile.Crowd
	random := rand.New(rand.NewPCG(^l.Seed, uint64(l.Machine)))
	ticker := time.NewTicker(crowdTick)
	defer ticker.Stop()
	var writes, logins float64
	for last := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		passed := time.Since(last)
		if last = last.Add(passed); profile.WriteEvery > 0 {
			writes += float64(len(c.idle)) * passed.Seconds() / profile.WriteEvery.Seconds()
		}
		for ; writes >= 1; writes-- {
			i := random.IntN(len(c.idle))
			l.writeAside(c.idle[i], c.shards[i%len(c.shards)], random, func() error { return nil })
		}
		for logins += profile.Logins * passed.Seconds() * float64(len(c.shards)) / float64(len(l.shards)); logins >= 1; logins-- {
			if client := l.visit(random.Int(), func() {}); client != nil {
				l.writeAside(client, c.shards[random.IntN(len(c.shards))], random, client.Close)
			}
		}
	}
}

// writeAside begins an increment that does not count toward the load's rate.
func (l *Load) writeAside(client Client, s *shardKeys, random *rand.Rand, then func() error) {
	op := history.Op{Verb: history.Write, Family: history.Counter, Flags: history.Aside, Shard: s.index, Call: l.now()}
	op.Key = uint32(random.IntN(min(l.Profile.Keys, maxCounters)))
	if l.crowd.visits.Load() >= maxVisits {
		op.Outcome, op.Return = history.Refused, l.now()
		l.Record(op)
		_ = then() // it has no connection yet
		return
	}
	l.crowd.visits.Add(1)
	l.running.Go(func() {
		defer l.crowd.visits.Add(-1)
		ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
		defer cancel()
		_, _ = s.perform(ctx, client, op, 0) // it is recorded
		_ = then()
	})
}
