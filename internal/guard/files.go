package guard

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/sched"
)

// stateFile is the guard's file in the data directory.
const stateFile = "guard.state"

// files are the two durable copies of a replica's promise.
type files struct {
	// busy is held while they are written or checked, since busySince.
	busy       *sched.Limiter
	busySince  time.Time
	host, data *disk.Slot
	// What each holds; nil if it must be written afresh.
	inHost *api.Promise
	inData *api.GuardState
	// kept is the latest promise that may be reported.
	kept *api.Promise
	// full is set while saves fail for a cause that may pass, of which a full disk is the usual one.
	full bool
	// detached is set if the open state file may no longer be the one in the directory.
	detached bool
	// lastAccepted is the highest token that an earlier run had. startedByRepair is set if this run began under a higher one.
	lastAccepted    *api.Token
	startedByRepair bool
}

// open returns the state in the data directory: nil if there is none, and one
// marked damaged if it can't be decoded.
func (f *files) open(opts Options) (*api.GuardState, error) {
	f.busy = sched.NewLimiter(opts.Sched, 1)
	err := opts.Host.MkdirAll(opts.PromiseDir)
	if err != nil {
		return nil, err
	}
	var value []byte
	if f.host, value, err = disk.OpenSlot(opts.Host, filepath.Join(opts.PromiseDir, replicaPromiseFile)); err != nil {
		return nil, err
	}
	own := new(api.Promise)
	if err := own.UnmarshalVT(value); err != nil {
		return nil, err
	}
	f.lastAccepted = own.GetToken()
	if f.data, value, err = disk.OpenSlot(opts.Data, filepath.Join(opts.DataDir, stateFile)); err == nil {
		f.inData, err = decodeState(value)
	}
	if errors.Is(err, disk.ErrCorrupt) {
		return &api.GuardState{Damaged: true}, nil
	}
	return f.inData, err
}

func decodeState(value []byte) (*api.GuardState, error) {
	if value == nil {
		return nil, nil
	}
	state := new(api.GuardState)
	if err := state.UnmarshalVT(value); err != nil {
		return nil, fmt.Errorf("%w: %w", disk.ErrCorrupt, err)
	}
	if state.GetPromise().GetIdentity().GetReplica() == "" {
		return nil, fmt.Errorf("%w: it names no replica", disk.ErrCorrupt)
	}
	return state, nil
}

func (g *Guard) state() *api.GuardState {
	return &api.GuardState{Promise: g.promise, LostData: g.lost, Damaged: g.damaged, WaiverServed: g.waiverServed}
}

// save makes the present state durable: in the data directory and the host's
// at once, and then in the witness, which must never be ahead of the disk.
func (g *Guard) save() error {
	f := &g.files
	f.busy.Acquire(sched.Forever)
	f.busySince = g.s.Now()
	state := g.state()
	var hostErr, dataErr error
	var writes []func()
	if f.detached || f.full || !state.EqualVT(f.inData) {
		writes = append(writes, func() { dataErr = g.saveInData(state) })
	}
	if !state.Promise.EqualVT(f.inHost) {
		writes = append(writes, func() {
			if hostErr = store(f.host, state.Promise); hostErr == nil {
				f.inHost = state.Promise
			}
		})
	}
	sched.Each(g.s, writes, func(write func()) { write() })
	err := errors.Join(hostErr, dataErr)
	if err == nil {
		f.kept = state.Promise
		if len(writes) > 0 {
			g.timeSync(f.busySince)
		}
	}
	f.full, f.busySince = disk.IsFull(hostErr) || dataErr != nil && !disk.IsDamage(dataErr), time.Time{}
	f.busy.Release()
	if err == nil {
		err = g.updateWitness()
	}
	if g.published != nil {
		g.publish()
	}
	return err
}

func (g *Guard) saveInData(state *api.GuardState) error {
	f := &g.files
	var err error
	if f.inData == nil || f.detached {
		f.detached = false
		if err = g.reopenState(); err != nil {
			f.detached = true
		}
	}
	if err == nil {
		err = store(f.data, state)
	}
	switch {
	case err == nil:
		f.inData = state
	case state.GetDamaged():
		// The disk counts as lost already, and the host's file has the promise.
		return nil
	case disk.IsDamage(err) && g.published != nil:
		g.foundDamage(err.Error())
	}
	return err
}

// reopenState opens whatever file is in the directory now. One that exists is
// written in place, which a full disk can't prevent.
func (g *Guard) reopenState() error {
	if err := g.opts.Data.MkdirAll(g.opts.DataDir); err != nil {
		return err
	}
	slot, _, err := disk.OpenSlot(g.opts.Data, filepath.Join(g.opts.DataDir, stateFile))
	if err != nil && !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	g.report("closing the guard's state", g.files.data.Close())
	g.files.data = slot
	return nil
}

func (g *Guard) saveLater() {
	g.s.Go(func() { g.report("saving the promise", g.save()) })
}

// checkFiles notices a data directory that was emptied or replaced, which open
// files go on writing to as if nothing had happened. It also makes up for a
// save that failed.
func (g *Guard) checkFiles() {
	f := &g.files
	if !f.busy.Acquire(0) {
		return
	}
	f.busySince = g.s.Now()
	value, err := disk.ReadSlot(g.opts.Data, filepath.Join(g.opts.DataDir, stateFile))
	var found *api.GuardState
	if err == nil {
		found, err = decodeState(value)
	}
	// Other errors, such as too many open files, say nothing about the data.
	replaced := f.inData != nil && !f.full && (errors.Is(err, disk.ErrCorrupt) || err == nil && !found.EqualVT(f.inData))
	if replaced {
		f.inData = nil
		g.foundDamage("the data directory was emptied or replaced")
	}
	g.checkHostFile()
	f.busySince = time.Time{}
	f.busy.Release()
	if g.unsaved() {
		g.report("saving the promise", g.save())
	}
}

// checkHostFile has the next save write the promise afresh, if its file in the
// host's directory was deleted or corrupted.
func (g *Guard) checkHostFile() {
	f, path := &g.files, filepath.Join(g.opts.PromiseDir, replicaPromiseFile)
	if value, err := disk.ReadSlot(g.opts.Host, path); value != nil || err != nil && !errors.Is(err, disk.ErrCorrupt) {
		return
	}
	if slot, _, _ := disk.OpenSlot(g.opts.Host, path); slot != nil { // a corrupt one is started afresh
		g.report("closing the promise", f.host.Close())
		f.host, f.inHost = slot, nil
	}
}

func (g *Guard) unsaved() bool {
	return g.files.full || g.files.detached || !g.state().EqualVT(g.files.inData) || !g.promise.EqualVT(g.files.inHost) || g.proven != g.witness.kept.proven
}
