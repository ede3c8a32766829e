package store

import (
	"errors"

	"cellmend/api"
	"cellmend/internal/sched"
)

// PutHold raises a hold's version above any that it can read, and writes it to
// every store that answers. It returns the names of those that did not, to
// which agents carry it later. It fails only if none took it.
func (a *Admin) PutHold(hold *api.Hold) (missed []string, err error) {
	key, stores := holdKey(hold.GetKind(), hold.GetScope()), append([]string{""}, a.cellNames...)
	var (
		progress      sched.Signal
		highest       uint64
		put           *Op
		read, written int
		failed        []error
		took          = make([]bool, len(stores))
	)
	deliver := func(cell string) error {
		run, _, err := a.open(cell)
		if err != nil {
			return err
		}
		result, err := run(&Txn{Then: []Op{Get(key)}})
		if err != nil {
			return err
		}
		rank, err := decodeRank(key, result.Results[0].Value())
		if err != nil {
			return err
		}
		highest, read = max(highest, rank), read+1
		progress.Broadcast()
		sched.Until(a.s, &progress, sched.Forever, func() bool { return put != nil })
		_, err = run(&Txn{Then: []Op{*put}})
		return err
	}
	for i, cell := range stores {
		a.s.Go(func() {
			if err := deliver(cell); err != nil {
				failed = append(failed, err)
			} else {
				took[i], written = true, written+1
			}
			progress.Broadcast()
		})
	}
	// Each of the two rounds waits a round trip for the other stores, if one has answered.
	await := func(answered *int) {
		all := func() bool { return *answered+len(failed) >= len(stores) }
		sched.Until(a.s, &progress, a.timing.RoundTrip, all)
		sched.Until(a.s, &progress, sched.Forever, func() bool { return *answered > 0 || all() })
	}

	await(&read)
	hold.Version = max(hold.GetVersion(), NextHoldVersion(highest), a.nextVersion(highest))
	op := unlessAtLeast(key, hold.GetVersion(), Put(key, encodeMessage(hold.GetVersion(), hold)))
	put = &op
	progress.Broadcast()
	await(&written)

	for i, cell := range stores {
		if !took[i] {
			missed = append(missed, storeName(cell))
		}
	}
	if written == 0 {
		return missed, unavailable(errors.Join(failed...))
	}
	return missed, nil
}
