package promise

import (
	"fmt"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/shard"
)

// Past is what earlier runs left behind.
type Past struct {
	// hosts is from the promise directory, and state from the data directory. The state is nil if there is none.
	hosts   *api.Promise
	state   *api.GuardState
	witness witnessState
}

// Open reads the files, and refuses another replica's. If made is set, a host has made the promise files, so a missing one is lost.
func (k *Keeper) Open(made bool) (past Past, err error) {
	c := k.copies
	if made {
		if err := CheckFiles(c.Host, c.PromiseDir); err != nil {
			return past, err
		}
	}
	if past.hosts, err = Read(c.Host, c.PromiseDir); err != nil {
		return past, err
	}
	if past.state, err = k.files.open(k.Sched, c); err != nil {
		return past, err
	}
	for _, found := range []*api.Promise{past.hosts, past.state.GetPromise()} {
		if found.GetIdentity() == nil {
			continue
		}
		if err := shard.CheckIdentity(found.GetIdentity(), k.Identity); err != nil {
			return past, fmt.Errorf("the files in %s or %s are another replica's: %w", c.DataDir, c.PromiseDir, err)
		}
	}
	past.witness, err = k.witness.open(c)
	return past, err
}

// Recover decides from the past, and from what the engine has found on its disk, whether this run is proven.
// It writes nothing. It reports whether a log that is otherwise sound has gone back in time.
func (k *Keeper) Recover(past Past, data engine.State) (wentBack bool) {
	state, last, empty := past.state, past.witness, data.Durable == shard.Position{}
	// With no state beside it, a log could be any shard's.
	nameless := state == nil && !empty
	k.damaged = data.Disk == api.Disk_DISK_DAMAGED || !empty && state.GetDamaged() || nameless
	behind := data.Durable.Before(last.position) || shard.CompareTokens(state.GetPromise().GetToken(), last.token()) < 0
	knownLost := state.GetLostData() || last.lost
	k.lost = empty || k.damaged || behind || knownLost
	k.proven, k.unbroken = last.proven && !k.lost, last.unbroken && !behind && !k.damaged
	k.waiverServed = state.GetWaiverServed()
	k.current = Merge(past.hosts, state.GetPromise())
	k.current.Identity, k.current.BootId = k.Identity, k.newBootID()
	k.files.kept = k.current
	if !k.proven {
		k.found, k.wentBack = &found{state.GetPromise().GetToken().GetTerm(), data.Durable}, state.GetWentBack() || k.olderThanHosts(past)
		k.checkRecord()
	}
	k.files.startedUnderToken = shard.CompareTokens(k.Token(), k.files.lastAccepted) > 0
	return behind && !empty && !k.damaged
}

// StartedUnderToken reports whether this run began under a higher token than any earlier run had, as one that a repair starts does.
func (k *Keeper) StartedUnderToken() bool { return k.files.startedUnderToken }

// SaveBoot makes the boot id durable, and then looks at the host's file again.
// A token for the run before may have been written meanwhile; the host looks
// again after its own write, so one of the two sees the other's.
func (k *Keeper) SaveBoot() error {
	for {
		// A full data disk leaves a replica that says so, which beats none.
		if err := k.Save(); err != nil && (k.files.inHost == nil || !k.files.full) {
			return err
		}
		if err := k.UpdateWitness(); err != nil {
			return err
		}
		hosts, err := Read(k.copies.Host, k.copies.PromiseDir)
		if err != nil {
			return err
		}
		merged := Merge(k.current, hosts)
		if merged.EqualVT(k.current) {
			k.booted = true
			return nil
		}
		k.current, k.files.kept = merged, merged
	}
}

// newBootID is never 0, which stands for a replica that has never run.
func (k *Keeper) newBootID() uint64 { return k.Sched.Rand().Uint64() | 1 }

// NewRun makes this a new, unproven run, so that no answer or record about the one before counts for it. The caller saves.
func (k *Keeper) NewRun() {
	k.proven, k.unbroken, k.found = false, false, nil
	k.current = &api.Promise{Identity: k.Identity, Token: k.Token(), Record: k.Record(), BootId: k.newBootID()}
}
