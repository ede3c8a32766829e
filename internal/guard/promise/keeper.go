package promise

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/shard"
)

// Owner is the guard as a Keeper sees it. None of its methods yields.
type Owner interface {
	// Durable is the last entry of the log that is on disk.
	Durable() shard.Position
	// Witnessed says that the witness has reached a position, so that others may be told of it.
	Witnessed(shard.Position)
	// Synced says that a small write to the disk, which began at an instant, has just ended.
	Synced(began time.Time)
	// Saved says that a save has ended, well or badly.
	Saved()
	// FoundDamage says that the data directory can't be trusted.
	FoundDamage(why string)
}

// Keeper holds a running replica's promise, and makes it durable.
type Keeper struct {
	*env.Env
	copies Copies
	owner  Owner
	trace  func(*api.Trace)
	// booted is set once this run's boot id is durable.
	booted bool

	// current is the latest admitted, which the files may not have yet.
	current *api.Promise
	// recordSince is when this run was given that promise's record, or zero.
	recordSince time.Time
	// proven means that this run has all that any run acknowledged, and lost that it is known not to.
	// With neither, nothing is known. damaged means that the data can't be used at all.
	proven, lost, damaged bool
	// unbroken means that the replica has never been proven, but has forgotten nothing since it was placed.
	unbroken bool
	// waiverServed means that it has taken a whole copy since an operator waived it.
	waiverServed bool
	// found is nil once this process has been proven, or has begun another run. wentBack is that of WentBack.
	found    *found
	wentBack bool
	files    files
	witness  witness
}

// New returns a Keeper that has yet to read its files. trace takes the audit trail, and may be nil.
func New(e *env.Env, copies Copies, owner Owner, trace func(*api.Trace)) *Keeper {
	return &Keeper{Env: e, copies: copies, owner: owner, trace: trace}
}

// Current is the promise that binds the replica.
func (k *Keeper) Current() *api.Promise { return k.current }

// Kept is the latest promise that is durable, and so may be reported.
func (k *Keeper) Kept() *api.Promise { return k.files.kept }

// Token is the highest that the replica has admitted.
func (k *Keeper) Token() *api.Token { return k.current.GetToken() }

// BootID names this run.
func (k *Keeper) BootID() uint64 { return k.current.GetBootId() }

// Record is the newest that the replica has seen.
func (k *Keeper) Record() *api.Record { return k.current.GetRecord() }

// Term is the promised term.
func (k *Keeper) Term() uint64 { return k.Token().GetTerm() }

// InOpenTerm reports whether the promised term has no record yet.
func (k *Keeper) InOpenTerm() bool { return k.Term() > k.Record().GetTerm() }

// NewerRecord returns the newest record if it is above term.
func (k *Keeper) NewerRecord(term uint64) *api.Record {
	if k.Record().GetTerm() > term {
		return k.Record()
	}
	return nil
}

// PromisedToRecord reports whether the newest record is that of the promised
// term, and the promise is durable.
func (k *Keeper) PromisedToRecord() bool {
	return k.Term() == k.Record().GetTerm() && k.files.kept.GetToken().GetTerm() == k.Term()
}

// NamedPrimary reports whether a record names this very run as its primary.
func (k *Keeper) NamedPrimary(record *api.Record) bool {
	return record.GetPrimary() == k.ID() && shard.Synced(record, k.ID(), k.BootID())
}

// Proven is the flag that others are told. It waits for the witness, or a restart could take it back.
func (k *Keeper) Proven() bool { return k.proven && k.witness.kept.proven }

// MarkedProven is Proven as it will be after the next save.
func (k *Keeper) MarkedProven() bool { return k.proven }

// Lost reports whether the replica is known to lack entries that it once had, or has never had any.
func (k *Keeper) Lost() bool { return k.lost }

// Damaged reports whether the data has been given up, until a whole copy replaces it.
func (k *Keeper) Damaged() bool { return k.damaged }

// Unbroken reports whether a replica that has never been proven has forgotten nothing since it was placed.
func (k *Keeper) Unbroken() bool { return k.unbroken }

func (k *Keeper) listedAsWaived() bool { return slices.Contains(k.Record().GetWaived(), k.ID()) }

// Waived reports whether an operator has given up this replica's log, and no whole copy has replaced it yet.
func (k *Keeper) Waived() bool { return !k.waiverServed && k.listedAsWaived() || k.Abandoned() != nil }

// Abandoned fails if the log goes past a fork. Nothing may then change it, until the host has set the data aside.
func (k *Keeper) Abandoned() error {
	fork := shard.Abandoned(k.Record(), k.Position())
	if fork == nil {
		return nil
	}
	return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "its log ends at %s, and the site that was promoted in term %s has it only up to %s",
		k.Position(), shard.FormatTerm(fork.GetTerm()), shard.PositionOf(fork.GetFrom()))
}

// Bind takes a promise that has been admitted. The caller stops whatever that rules out, and saves.
func (k *Keeper) Bind(next *api.Promise) {
	newRecord := next.GetRecord().GetTerm() > k.Record().GetTerm()
	if k.current = next; !newRecord {
		return
	}
	k.recordSince = k.Sched.Now()
	k.waiverServed = k.waiverServed && k.listedAsWaived()
	if shard.Synced(k.Record(), k.ID(), k.BootID()) {
		k.Prove()
	}
	k.checkRecord()
}

// RecordSince is when this run was given its record, or zero if it has had it from the start.
func (k *Keeper) RecordSince() time.Time { return k.recordSince }

// Prove marks the replica proven. It counts once a save has reached the witness.
func (k *Keeper) Prove() {
	k.proven, k.lost, k.unbroken = true, false, false
	k.found, k.wentBack = nil, false
}

// KeepProof undoes what NewRun did to the proof, for a run that keeps the whole log of the one before.
func (k *Keeper) KeepProof() { k.proven = true }

// MarkLost notes that the replica lacks entries that it once had. A new run must follow.
func (k *Keeper) MarkLost() { k.lost = true }

// UnmarkLost is for a replica that was marked only for its empty log.
func (k *Keeper) UnmarkLost() { k.lost = false }

// MarkDamaged gives up the data until a whole copy replaces it.
func (k *Keeper) MarkDamaged() { k.damaged = true }

// TookCopy notes that a whole copy has replaced the data directory. The caller saves.
func (k *Keeper) TookCopy(damaged bool) {
	k.damaged, k.waiverServed = damaged, k.listedAsWaived()
	// The engine may have noticed a replaced directory before the guard did.
	k.files.detached = true
}

// Trace adds a line to the audit trail. The change is nil for an act with no request.
func (k *Keeper) Trace(act api.Act, asked time.Time, change *api.Change, refusal error) {
	if k.trace == nil {
		return
	}
	line := &api.Trace{
		Act:         act,
		Identity:    k.Identity,
		BootId:      k.BootID(),
		AskedUnixNs: asked.UnixNano(),
		DoneUnixNs:  k.Sched.Now().UnixNano(),
		Token:       k.Token(),
		Refusal:     api.RefusalOf(refusal),
	}
	if change != nil {
		line.Token, line.AskedBootId = change.GetToken(), change.GetBootId()
	}
	if act == api.Act_ACT_FOLLOW || act == api.Act_ACT_PROMOTE {
		line.RecordTerm, line.Primary = k.Record().GetTerm(), k.Record().GetPrimary()
	}
	k.trace(line)
}
