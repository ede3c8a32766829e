package store

import (
	"errors"
	"strings"
	"time"

	"cellmend/internal/sched"
)

var (
	errRefused = errors.New("connection refused")
	errSilent  = errors.New("no answer")
	errClosed  = errors.New("the watch was closed")
)

// memoryClient implements KV.
type memoryClient struct {
	m    *Memory
	s    sched.Scheduler
	name string
	// dialing is set after a failure. A call then waits for a connection, and goes
	// as soon as there is one, as the real driver's does.
	dialing bool
}

// Client returns one process's connection. Partition takes the name.
func (m *Memory) Client(s sched.Scheduler, name string) KV {
	return &memoryClient{m: m, s: s, name: name}
}

func (c *memoryClient) silenced() bool { return c.m.condition == Silent || c.m.cut[c.name] }

func (c *memoryClient) reachable() bool { return c.m.running() && !c.m.cut[c.name] }

func (c *memoryClient) travel() { c.s.Sleep(sched.Jitter(c.s, c.m.latency/2)) }

// call carries a request to the store, and its answer back.
func (c *memoryClient) call(apply func() error) error { return c.send(false, apply) }

func (c *memoryClient) send(impatient bool, apply func() error) error {
	m, deadline := c.m, c.s.Now().Add(RequestTimeout)
	if c.dialing && !sched.Until(c.s, &m.changed, RequestTimeout, func() bool { return !c.silenced() }) {
		return errSilent
	}
	life := m.life
	c.travel()
	err, answered := error(nil), false
	switch {
	case !c.reachable() || life != m.life:
	case m.loss > 0 && c.s.Rand().Float64() < m.loss:
		if c.lose(apply); impatient && m.overtaking > 0 {
			c.s.Sleep(m.overtaking)
			return ErrMoved
		}
	default:
		err = apply()
		c.travel()
		answered = c.reachable() && life == m.life && (m.latency < RequestTimeout/2 || c.s.Now().Before(deadline))
	}
	if c.dialing = !answered; answered {
		return err
	}
	if !c.silenced() && (m.condition == Down || life != m.life) {
		return errRefused
	}
	c.s.Sleep(deadline.Sub(c.s.Now()))
	return errSilent
}

func (c *memoryClient) lose(apply func() error) {
	m, life := c.m, c.m.life
	late := func() {
		if m.running() && life == m.life {
			_ = apply() // nobody hears the answer
		}
	}
	switch c.s.Rand().IntN(3) {
	case 0:
		late()
	case 1:
		m.world.After(sched.Jitter(c.s, 2*RequestTimeout), late)
	}
}

// Txn implements KV.
func (c *memoryClient) Txn(txn *Txn) (Result, error) {
	var result Result
	if err := c.send(txn.Impatient && txn.Changes(), func() (err error) {
		result, err = c.m.transact(txn)
		return err
	}); err != nil {
		return Result{}, err
	}
	return result, nil
}

// Grant implements KV.
func (c *memoryClient) Grant(ttl time.Duration) (LeaseID, error) {
	var id LeaseID
	if err := c.call(func() error {
		if c.m.condition == ReadOnly {
			return ErrReadOnly
		}
		id = c.m.grant(ttl)
		return nil
	}); err != nil {
		return 0, err
	}
	return id, nil
}

// Renew implements KV.
func (c *memoryClient) Renew(id LeaseID) error { return c.call(func() error { return c.m.renew(id) }) }

// Revoke implements KV.
func (c *memoryClient) Revoke(id LeaseID) error {
	return c.call(func() error { return c.m.revoke(id) })
}

// Watch implements KV.
func (c *memoryClient) Watch(prefix string, after int64) Watcher {
	return &memoryWatcher{c: c, prefix: prefix, revision: after, life: c.m.life}
}

type memoryWatcher struct {
	c        *memoryClient
	prefix   string
	revision int64
	life     int
	closed   bool
}

// Next implements Watcher.
func (w *memoryWatcher) Next(timeout time.Duration) ([]Event, int64, error) {
	c, m := w.c, w.c.m
	var events []Event
	broken := func() bool { return w.closed || !c.reachable() || w.life != m.life || w.revision < m.compacted }
	sched.Until(c.s, &m.changed, timeout, func() bool {
		if broken() {
			return true
		}
		for _, e := range m.since(w.revision) {
			if strings.HasPrefix(e.Key, w.prefix) {
				events = append(events, e)
			}
		}
		w.revision = max(w.revision, m.data.revision)
		return len(events) > 0
	})
	switch {
	case len(events) > 0:
		m.counts.RecordsWatched += len(events)
		c.travel()
	case !broken():
	case w.closed:
		return nil, 0, errClosed
	case c.silenced():
		sched.Until(c.s, &m.changed, RequestTimeout, func() bool { return w.closed })
		return nil, 0, errSilent
	case !c.reachable() || w.life != m.life:
		return nil, 0, errRefused
	default:
		return nil, 0, ErrCompacted
	}
	return events, w.revision, nil
}

// Close implements Watcher.
func (w *memoryWatcher) Close() {
	if !w.closed {
		w.closed = true
		w.c.m.changed.Broadcast()
	}
}

// RequestTimeout bounds each call of a Memory's client, as the default policy bounds one to etcd.
const RequestTimeout = 1500 * time.Millisecond
