package store

import (
	"cmp"
	"errors"
	"iter"
	"time"

	"cellmend/api"
)

var (
	// ErrLocked means that another holder has the lock.
	ErrLocked = errors.New("another agent holds the lock")
	// ErrUnavailable means that the store does not answer or takes no writes.
	ErrUnavailable = errors.New("the store is unavailable")
	// ErrSuperseded means that the shard has a newer record than the caller
	// knew. No lock was taken, and the Directory now has that record.
	ErrSuperseded = errors.New("the shard has a newer record")
	// ErrReopening means that the global store went backward, and is being reopened.
	ErrReopening = errors.New("the global store went backward and is being reopened")
	// ErrLost means that a commit's conditions failed: it did not happen, and never will.
	ErrLost = errors.New("the shard's lock or term was lost")
)

// Unlisted is an ErrUnavailable that names the cells whose stores did not answer.
type Unlisted struct {
	Cells []string
	cause error
}

func (u *Unlisted) Error() string { return u.Unwrap().Error() }

// Unwrap returns the stores' own errors.
func (u *Unlisted) Unwrap() error { return cmp.Or(u.cause, ErrUnavailable) }

// UnlistedCells returns the cells that an error from Registered names.
func UnlistedCells(err error) []string {
	if some, ok := errors.AsType[*Unlisted](err); ok {
		return some.Cells
	}
	return nil
}

// Directory is what one agent knows of the fleet, merged from its cell's store,
// the global store and replicas. It lists each store once and then watches,
// keeps the cell's mirror up to date, and reopens a global store that went
// backward. No method yields, and lists are sorted by name.
type Directory interface {
	// Loaded reports whether the cell's store has been listed, and the global store
	// too if that answers and the mirror may have lost something.
	Loaded() bool
	// Briefed reports whether the holds and specs have been read from the global store, or else from the other
	// cells' stores that answer. It comes before Loaded only if the cell's store has been down from the start.
	Briefed() bool
	// Shards lists every shard of the fleet that has a spec or a record.
	Shards() []string
	// Fleet lists the same shards as they are now. Ranging over it is slow in a
	// large fleet, and needs no turn; one coroutine may do so at a time.
	Fleet() iter.Seq[Shard]
	Shard(name string) Shard
	// Keep says whether a shard is watched. Its Record and Spec then cost nothing,
	// and return the same value until it changes; another's are decoded each time.
	Keep(shard string, keep bool)
	// Record returns the newest known, or nil.
	Record(shard string) *api.Record
	// Learn takes a record from any source, and keeps it if it is the newest.
	Learn(record *api.Record)
	// Spec returns the newest in any store, or else the one that a host has kept, or nil.
	Spec(shard string) *api.Spec
	// Replicas lists a shard's replicas in this cell, without any that a host has registered on its own word.
	Replicas(shard string) []*api.Registration
	// Ignored lists those that Replicas has left out, of every shard.
	Ignored() []Ignored
	// Hosts lists this cell's hosts, alive or not.
	Hosts() []HostState
	Host(name string) (HostState, bool)
	// Peers lists this cell's live agents.
	Peers() []*api.Agent
	// Agents lists the agents of all cells that have ever been seen.
	Agents() []*api.Agent
	// Holds lists the newest of each kind and scope, released and expired ones too.
	Holds() []*api.Hold
	// Hold returns one of those, or nil.
	Hold(kind api.HoldKind, scope string) *api.Hold
	// LearnHold takes a hold from any source, and keeps it if it is the newest.
	LearnHold(hold *api.Hold)
	// Orders returns what a host with replicas of those shards is to keep: every hold, and the shards' specs.
	Orders(shards []string) *api.Orders
	// LearnOrders takes a host's copy of those, and reports whether it is this fleet's. What is
	// newer than the stores' is written back, and a global store that has lost it is reopened.
	LearnOrders(orders *api.Orders) bool
	// HeardStore reports whether some store has answered that would know of every hold and mode.
	// The store of the agent's own cell does not count if it has been restored or emptied.
	HeardStore() bool
	// Subscribe calls changed, which must not yield, with a shard whose record,
	// spec or replicas changed; or with "" when peers, hosts, Loaded or a
	// store's health did.
	Subscribe(changed func(shard string))
	// SubscribeHolds calls changed, which must not yield, with each hold that is new or has changed.
	SubscribeHolds(changed func(*api.Hold))
}

// HostState is a host and its lease.
type HostState struct {
	Host  *api.Host
	Alive bool
	// Since is when this agent saw Alive change, on its monotonic clock.
	Since    time.Time
	Replicas int
}

// Cell is an agent's use of its own cell's store.
type Cell interface {
	// Health does not yield.
	Health() *api.StoreHealth
	// Lock takes a replica's lock under this agent's lease, with a seq above
	// the store's counter, every standing lock's and the one given. Concurrent calls share requests.
	Lock(replica string, aboveSeq uint64) (ReplicaLock, error)
	// Seize is Lock, but takes the lock from whoever has it. That holder is not
	// told: the replica refuses its token once it has accepted the higher seq, and
	// neither its release nor the end of its lease touches the new lock.
	Seize(replica string, aboveSeq uint64) (ReplicaLock, error)
	// Stand is Lock, but makes no request and does not yield if Stands. It then takes no notice
	// of another agent's lock, so it is for a replica of this agent's share that no other is at work on.
	Stand(replica string, aboveSeq uint64) (ReplicaLock, error)
	// Stands reports whether the agent's standing lock can give the replica a token now, even if the
	// store is down. If its seqs are too low, higher ones are taken in the background. It does not yield.
	Stands(replica string, aboveSeq uint64) bool
	// Identity is the store's as last seen, which is new after each restore, or 0. It does not yield.
	Identity() uint64
	// RevokeExclusion voids a replica's exclusions up to a term and a number, unless that is 0, and returns what the store then says.
	RevokeExclusion(replica string, term, bench uint64) (*api.Recall, error)
	// Log adds to the history, in the background.
	Log(repair *api.Repair)
}

// Lock is a lock of either tier.
type Lock interface {
	// Holder is unique to this run of this agent.
	Holder() string
	// Held turns false once the lease may have run out, by the holder's own
	// monotonic clock. It does not yield.
	Held() bool
	// Release gives the lock up in the background, and keeps trying until it is gone.
	Release()
}

// ReplicaLock is a replica's lock in its cell's store.
type ReplicaLock interface {
	Lock
	Seq() uint64
}

// Global is an agent's use of the global store. It keeps a few requests in
// flight, and packs the calls that wait into them, urgent ones first.
type Global interface {
	// Health does not yield. While the store is not up it is probed several
	// times a second, and Reserve fails at once.
	Health() *api.StoreHealth
	// Prompt reports whether the store is up and no probe of it is overdue. It
	// falls a second before Health can tell that this agent has been cut off.
	Prompt() bool
	// Rouse probes the store now, unless it has just answered, so that a request which is
	// expected soon need not be the one to find its member cut off. It does not yield.
	Rouse()
	// Epoch is the store's as last seen, which each reopening raises. It does not yield.
	Epoch() uint64
	// Doubts says why the store may have forgotten a record after that of a term, though nothing shows that it has. It does not yield.
	Doubts(term uint64) Doubts
	// Reserve is step 1 of a term change.
	Reserve(claim Claim) (Reservation, error)
	// Registered lists a shard's replicas from every cell's store. If some do not
	// answer, it returns what the others list, with an *Unlisted.
	Registered(shard string) ([]*api.Registration, error)
	// RegisteredOutside is Registered, but does not ask the stores of some cells.
	RegisteredOutside(shard string, lost []string) ([]*api.Registration, error)
	// BeginEra moves the store to its next era, which drops every lock and exposes no shard.
	BeginEra() (uint64, error)
	// AwaitEra waits a little for the store to be up in that era or a later one, and reports whether it is.
	AwaitEra(era uint64) bool
	// NoteEra takes another agent's word of its global store, and reports whether that is in a later era,
	// or is another store that was opened later. This one is then refused. It does not yield.
	NoteEra(era *api.Era) (ahead bool)
	// Era is the store's as last seen, for another agent's NoteEra. It does not yield.
	Era() *api.Era
	// Vouch notes that the store has forgotten no record after this one. That must have been found out in the
	// epoch that is given, and the note holds only in that.
	Vouch(record *api.Record, epoch uint64) error
	// Vouched reports whether that has been noted.
	Vouched(record *api.Record, epoch uint64) bool
	// Host reads one host from the store of its cell, which may be any.
	Host(cell, name string) (*api.Host, error)
}

// Doubts are the ways in which the old disk of one of its members may have taken the global store back.
type Doubts struct {
	// Precaution is set if the store has been reopened since, but only because a member that had rebooted could not be checked.
	Precaution bool
	// Unwitnessed is set for an operator's own etcd, whose members would give no sign.
	Unwitnessed bool
}

// Claim asks for a shard's lock and its next term.
type Claim struct {
	Shard string
	// Record is the newest that the caller knows, or nil. If the store's is
	// newer the claim fails with ErrSuperseded. If it is older, the store is
	// reopened unless it has been since, and this one is written back.
	Record *api.Record
	// Promised is the highest term that any replica has reported. One above the
	// store's counter shows that the store went backward.
	Promised uint64
	// Elective claims wait behind the others, which may also seize their locks.
	Elective bool
	// Seize takes the lock from whoever has it, with a higher term. That holder's
	// commit then fails with ErrLost, and its release leaves the new lock alone.
	Seize bool
	// Scopes are those on which a hold would forbid the change. The request that takes the lock also brings
	// their holds and the shard's spec into the Directory, whose watch may lag, as after a partition.
	Scopes []string
}

// Reservation is a shard's global lock, and the term reserved under it.
type Reservation interface {
	Lock
	Term() uint64
	// Reopened reports whether the store has been reopened since the shard's
	// last commit, so that rule 6 asks for more answers.
	Reopened() bool
	// Confirm fails if the store is down. Unless that has only just answered, it is asked whether it still has the lock.
	Confirm() error
	// Commit is step 5, and may be called once. Nil means that the record is
	// committed, as answered or as read back; ErrLost that it never will be;
	// any other error that the outcome is unknown.
	Commit(record *api.Record) error
}
