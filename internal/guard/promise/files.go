package promise

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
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
	// lastAccepted is the highest token that an earlier run had. startedUnderToken is set if this run began under a higher one.
	lastAccepted      *api.Token
	startedUnderToken bool
}

// open returns the state in the data directory: nil if there is none, and one
// marked damaged if it can't be decoded.
func (f *files) open(s sched.Scheduler, c Copies) (*api.GuardState, error) {
	f.busy = sched.NewLimiter(s, 1)
	err := c.Host.MkdirAll(c.PromiseDir)
	if err != nil {
		return nil, err
	}
	var value []byte
	if f.host, value, err = disk.OpenSlot(c.Host, filepath.Join(c.PromiseDir, replicaPromiseFile)); err != nil {
		return nil, err
	}
	own := new(api.Promise)
	if err := own.UnmarshalVT(value); err != nil {
		return nil, err
	}
	f.lastAccepted = own.GetToken()
	if f.data, value, err = disk.OpenSlot(c.Data, filepath.Join(c.DataDir, stateFile)); err == nil {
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

func (k *Keeper) state() *api.GuardState {
	return &api.GuardState{Promise: k.current, LostData: k.lost, Damaged: k.damaged, WaiverServed: k.waiverServed, WentBack: k.wentBack}
}

// Save makes the present state durable: in the data directory and the host's
// at once, and then in the witness, which must never be ahead of the disk.
func (k *Keeper) Save() error {
	f := &k.files
	f.busy.Acquire(sched.Forever)
	f.busySince = k.Sched.Now()
	state := k.state()
	write, synced := (*disk.Slot).Store, !f.mayForget(state)
	if !synced {
		write = (*disk.Slot).Note
	}
	var hostErr, dataErr error
	var writes []func()
	if f.detached || f.full || !state.EqualVT(f.inData) {
		writes = append(writes, func() { dataErr = k.saveInData(write, state) })
	}
	if !state.Promise.EqualVT(f.inHost) {
		writes = append(writes, func() {
			if hostErr = put(write, f.host, state.Promise); hostErr == nil {
				f.inHost = state.Promise
			}
		})
	}
	sched.Each(k.Sched, writes, func(each func()) { each() })
	err := errors.Join(hostErr, dataErr)
	if err == nil {
		f.kept = state.Promise
		if synced && len(writes) > 0 {
			k.owner.Synced(f.busySince)
		}
	}
	f.full, f.busySince = disk.IsFull(hostErr) || dataErr != nil && !disk.IsDamage(dataErr), time.Time{}
	f.busy.Release()
	if err == nil {
		err = k.UpdateWitness()
	}
	if k.booted {
		k.owner.Saved()
	}
	return err
}

// mayForget reports whether a state needs no sync, since all that it adds to both files is the record of a failover
// whose fence they have. To forget that record is to have missed its announcement (docs/protocol.md, rule 5).
func (f *files) mayForget(state *api.GuardState) bool {
	was, record := f.inData.GetPromise(), state.GetPromise().GetRecord()
	if f.detached || f.full || was == nil || !was.EqualVT(f.inHost) ||
		record.GetTerm() != was.GetToken().GetTerm() || !shard.OnlyMovesPrimary(was.GetRecord(), record) {
		return false
	}
	rest := state.CloneVT()
	rest.Promise.Record = was.GetRecord()
	return rest.EqualVT(f.inData)
}

func (k *Keeper) saveInData(write slotWrite, state *api.GuardState) error {
	f := &k.files
	var err error
	if f.inData == nil || f.detached {
		f.detached = false
		if err = k.reopenState(); err != nil {
			f.detached = true
		}
	}
	if err == nil {
		err = put(write, f.data, state)
	}
	switch {
	case err == nil:
		f.inData = state
	case state.GetDamaged():
		// The disk counts as lost already, and the host's file has the promise.
		return nil
	case disk.IsDamage(err) && k.booted:
		k.owner.FoundDamage(err.Error())
	}
	return err
}

// reopenState opens whatever file is in the directory now. One that exists is
// written in place, which a full disk can't prevent.
func (k *Keeper) reopenState() error {
	if err := k.copies.Data.MkdirAll(k.copies.DataDir); err != nil {
		return err
	}
	slot, _, err := disk.OpenSlot(k.copies.Data, filepath.Join(k.copies.DataDir, stateFile))
	if err != nil && !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	k.Report("closing the guard's state", k.files.data.Close())
	k.files.data = slot
	return nil
}

// SaveLater begins a save that nothing waits for. It does not yield.
func (k *Keeper) SaveLater() {
	k.Sched.Go(func() { k.Report("saving the promise", k.Save()) })
}

// CheckFiles notices a data directory that was emptied or replaced, which open
// files go on writing to as if nothing had happened. It also makes up for a
// save that failed.
func (k *Keeper) CheckFiles() {
	f := &k.files
	if !f.busy.Acquire(0) {
		return
	}
	f.busySince = k.Sched.Now()
	value, err := disk.ReadSlot(k.copies.Data, filepath.Join(k.copies.DataDir, stateFile))
	var found *api.GuardState
	if err == nil {
		found, err = decodeState(value)
	}
	// Other errors, such as too many open files, say nothing about the data.
	differs := errors.Is(err, disk.ErrCorrupt) || err == nil && !found.EqualVT(f.inData)
	if f.inData != nil && !f.full && differs {
		f.inData = nil
		k.owner.FoundDamage("the data directory was emptied or replaced")
	}
	k.checkHostFile()
	f.busySince = time.Time{}
	f.busy.Release()
	if k.Unsaved() {
		k.Report("saving the promise", k.Save())
	}
}

// checkHostFile has the next save write the promise afresh, if its file in the
// host's directory was deleted or corrupted.
func (k *Keeper) checkHostFile() {
	f, path := &k.files, filepath.Join(k.copies.PromiseDir, replicaPromiseFile)
	if value, err := disk.ReadSlot(k.copies.Host, path); value != nil || err != nil && !errors.Is(err, disk.ErrCorrupt) {
		return
	}
	if slot, _, _ := disk.OpenSlot(k.copies.Host, path); slot != nil { // a corrupt one is started afresh
		k.Report("closing the promise", f.host.Close())
		f.host, f.inHost = slot, nil
	}
}

// Unsaved reports whether a save is owed.
func (k *Keeper) Unsaved() bool {
	f := &k.files
	behind := !k.state().EqualVT(f.inData) || !k.current.EqualVT(f.inHost) || k.proven != k.witness.kept.proven
	return f.full || f.detached || behind
}

// DiskFull reports whether saves are failing for a cause that may pass.
func (k *Keeper) DiskFull() bool { return k.files.full }

// BusySince is when the write or check of the files that is under way began, or zero.
func (k *Keeper) BusySince() time.Time { return k.files.busySince }
