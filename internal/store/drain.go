package store

import (
	"errors"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/sched"
)

// ErrRaced means that another drain was stored between the check of this one and its write.
var ErrRaced = errors.New("another drain came first")

// drainStore does the work of PutDrain in one store.
type drainStore struct {
	cell string
	run  func(*Txn) (Result, error)
	// serial and drains are what the store had when it was read.
	serial uint64
	drains []*api.Hold
}

// counter is where a store counts the drains that it has taken. An agent may write only holds in another
// cell's store, so it has the form of a drain that has ended, whose scope can't be the name of any place.
func (s *drainStore) counter(serial uint64) (key string, value []byte) {
	count := &api.Hold{Kind: api.HoldKind_HOLD_KIND_PRIMARIES, Scope: "#" + storeName(s.cell), Version: serial, Released: true}
	return holdKey(count.GetKind(), count.GetScope()), encodeMessage(serial, count)
}

// PutDrain stores a drain, or its end, as one step with a check against all other drains.
//
// It reads the drains from a quorum of the stores, gives them to check, and writes to each store
// only if that has taken no drain since. Any two quorums share a store, so of two calls that succeed,
// one has checked against the other. It returns the names of the stores that did not take the drain.
// It sets the drain's version just before the first write that may leave it in a store, even if it fails.
func (a *Admin) PutDrain(drain *api.Hold, check func(stored []*api.Hold) (above uint64, err error)) (missed []string, err error) {
	stores := make([]*drainStore, 1+len(a.cellNames))
	for i, cell := range append([]string{""}, a.cellNames...) {
		stores[i] = &drainStore{cell: cell}
	}
	read, err := a.inQuorum(nil, stores, a.readDrains)
	if err != nil {
		return nil, err
	}
	var stored []*api.Hold
	for _, s := range read {
		stored = append(stored, s.drains...)
	}
	above, err := check(stored)
	if err != nil {
		return nil, err
	}
	next := drain.CloneVT()
	next.Version = a.nextVersion(above)
	write := func(s *drainStore) error { return s.write(next) }

	// Rivals meet at the first store, so the loser has written nothing anywhere.
	var took []*drainStore
	switch err := write(read[0]); {
	case errors.Is(err, ErrRaced):
		return nil, err
	case err == nil:
		took = read[:1:1]
	}
	drain.Version = next.GetVersion()
	if took, err = a.inQuorum(took, read[1:], write); err != nil {
		return nil, err
	}
	for _, s := range stores {
		if !slices.Contains(took, s) {
			missed = append(missed, storeName(s.cell))
		}
	}
	return missed, nil
}

func (a *Admin) readDrains(s *drainStore) (err error) {
	if s.run, _, err = a.open(s.cell); err != nil {
		return err
	}
	counter, _ := s.counter(0)
	result, err := s.run(&Txn{Then: []Op{Get(counter), Get(holdKey(api.HoldKind_HOLD_KIND_PRIMARIES, "")).Prefix()}})
	if err != nil {
		return err
	}
	if s.serial, err = decodeRank(counter, result.Results[0].Value()); err != nil {
		return err
	}
	s.drains, err = decodeAll[api.Hold](result.Results[1].Pairs)
	return err
}

func (s *drainStore) write(drain *api.Hold) error {
	key := holdKey(drain.GetKind(), drain.GetScope())
	counter, count := s.counter(s.serial + 1)
	result, err := s.run(&Txn{Then: []Op{Nest(&Txn{If: ranked(counter, s.serial), Then: []Op{
		Put(counter, count),
		unlessAtLeast(key, drain.GetVersion(), Put(key, encodeMessage(drain.GetVersion(), drain))),
	}})}})
	if err == nil && !result.Results[0].Succeeded {
		return ErrRaced
	}
	return err
}

// inQuorum runs a step on some stores at once, and returns those where it worked, in order, after those that are done already.
// A quorum is more than half of all stores, or half with the global one. Once it has one, it waits a round trip at most for the rest.
func (a *Admin) inQuorum(done, stores []*drainStore, step func(*drainStore) error) ([]*drainStore, error) {
	var (
		progress sched.Signal
		failure  error
		open     = len(stores)
		worked   = make([]bool, len(stores))
	)
	for i, s := range stores {
		a.s.Go(func() {
			err := step(s)
			worked[i], failure, open = err == nil, errors.Join(failure, err), open-1
			progress.Broadcast()
		})
	}
	successes := func() []*drainStore {
		all := slices.Clone(done)
		for i, s := range stores {
			if worked[i] {
				all = append(all, s)
			}
		}
		return all
	}
	quorum := func() bool {
		all, total := successes(), 1+len(a.cellNames)
		return 2*len(all) > total || 2*len(all) == total && all[0].cell == ""
	}
	sched.Until(a.s, &progress, a.timing.RoundTrip, func() bool { return open == 0 })
	sched.Until(a.s, &progress, sched.Forever, func() bool { return open == 0 || quorum() })
	if !quorum() {
		return nil, errors.Join(fmt.Errorf("%w: a drain needs most of the %d stores, and got %d", ErrUnavailable, 1+len(a.cellNames), len(successes())), failure)
	}
	return successes(), nil
}
