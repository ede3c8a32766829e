package etcd

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"cellmend/internal/store"
)

// A member that is lossy or slow still answers, so no timeout leaves it. Instead
// a request that is late is raced by one that changes nothing, on each other
// member. If one of those overtakes it, the member is to blame and not the store,
// and the client moves to the winner.
const (
	// Races cost each member a handshake, and a store that is slow for everyone has
	// no time to spare. So after raceBurst, there is one for each raceEvery redials.
	raceBurst, raceEvery = 10, 8
)

// request is one call of store.KV.
type request struct {
	// send returns the number of keys that it read.
	send func(context.Context, *grpc.ClientConn) (int, error)
	// path is what it needs of the store. A listing has none, since its time says nothing of its member.
	path *path
	// moving says what becomes of it when its member is overtaken or dies, or the leader changes.
	moving moving
}

type moving uint8

const (
	// stays: it waits for its answer.
	stays moving = iota
	// fails: it ends with store.ErrMoved.
	fails
	// repeats: it changes nothing, or is the same however often it runs, so it is sent to the winner.
	repeats
)

// path is the way that reads, or writes, take through the store.
type path struct {
	// racer takes the same way, and changes nothing.
	racer func(context.Context, *grpc.ClientConn) error
	// fastest is the shortest time that it has taken on the present member.
	fastest atomic.Int64
}

func emptyRead(ctx context.Context, cc *grpc.ClientConn) error {
	_, err := touch(ctx, cc)
	return err
}

func emptyWrite(ctx context.Context, cc *grpc.ClientConn) error {
	_, err := pb.NewKVClient(cc).Txn(ctx, asWrite(&pb.TxnRequest{}))
	return err
}

// timeout bounds a request. A distant store gets longer: a follower's read crosses
// between members twice, and may first wait for another read to do so.
func (c *Client) timeout(p *path) time.Duration {
	if p == nil {
		return listingTimeout
	}
	usual := c.options.Timing.Store().Request()
	return usual + min(2*time.Duration(p.fastest.Load()), usual)
}

// call yields while a request runs.
func (c *Client) call(r request) (err error) {
	var read int
	var took time.Duration
	c.real.Outside(func() {
		began := time.Now()
		for again := true; again; {
			read, err = c.sendOnce(r)
			again = r.moving == repeats && errors.Is(err, store.ErrMoved) && time.Since(began) < c.options.Timing.Store().Slowest()
		}
		took = time.Since(began)
	})
	if c.Observe != nil {
		c.Observe(read, took, err)
	}
	return err
}

func (c *Client) sendOnce(r request) (int, error) {
	dialing, stop := context.WithTimeout(c.ctx, c.timeout(r.path))
	defer stop()
	current, err := c.connect(dialing)
	if err != nil {
		return 0, err
	}
	// The time spent dialing is not held against the member, or a far one would be given up as soon as it was found.
	ctx, cancel := c.whileMemberLives(current, c.timeout(r.path))
	defer cancel()
	if r.moving != stays {
		ctx = impatient(ctx)
		defer context.AfterFunc(current.overtaken, cancel)()
	}
	if r.path != nil {
		late := 2*time.Duration(r.path.fastest.Load()) + c.options.Timing.Store().Late()
		defer time.AfterFunc(late, func() { c.race(ctx, current, r.path) }).Stop()
	}
	began := time.Now()
	var read int
	err = c.throughElection(ctx, func() (err error) {
		read, err = r.send(needLeader(ctx), current.ClientConn)
		return err
	})
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		err = errSilent
	}
	if took := int64(time.Since(began)); err == nil && r.path != nil && took < r.path.fastest.Load() {
		r.path.fastest.Store(took)
	}
	switch {
	case err == nil || r.moving == stays:
	case current.overtaken.Err() != nil || leaderChanged(err):
		return 0, store.ErrMoved
	case broken(err):
		// One member's death is not the store's, if another answers.
		current.giveUp()
		if _, err := c.connect(dialing); err != nil {
			return 0, err
		}
		return 0, store.ErrMoved
	}
	return read, current.judge(err)
}

// race tries the other members until a request has ended. It tries again and
// again, since a request that an election swallowed is overtaken only once that is over.
func (c *Client) race(waiting context.Context, from *conn, p *path) {
	for waiting.Err() == nil && from.ctx.Err() == nil {
		c.startRacers(waiting, from, p)
		select {
		case <-waiting.Done():
		case <-time.After(c.options.Redial):
		}
	}
}

func (c *Client) startRacers(waiting context.Context, from *conn, p *path) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// Requests that are late together share a race.
	if c.ctx.Err() != nil || time.Since(c.raced) < c.options.Redial/2 || !c.races.Allow() {
		return
	}
	c.raced = time.Now()
	for _, addr := range c.options.Addrs {
		if addr != from.addr() {
			c.running.Go(func() { c.overtake(waiting, from, addr, p) })
		}
	}
}

// overtake tries one member. If it wins, it owns the connection until that is given up.
func (c *Client) overtake(waiting context.Context, from *conn, addr string, p *path) {
	cc, err := c.open(addr, nil)
	if err != nil {
		return
	}
	defer cc.Close()
	// The racer runs to its end even if it has lost, so that its member sees how slow the leader is.
	began := time.Now()
	if c.try(cc, p.racer) != nil {
		return
	}
	took := time.Since(began)
	select {
	case <-waiting.Done():
	case <-time.After(c.options.Timing.Store().Lead()):
		if winner := c.move(from, cc, took); winner != nil {
			c.keep(winner)
		}
	}
}

// move replaces a connection, unless it has been replaced already.
func (c *Client) move(from *conn, to *grpc.ClientConn, took time.Duration) *conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current != from {
		return nil
	}
	c.adopt(to, took)
	from.markOvertaken()
	from.giveUp()
	return c.current
}
