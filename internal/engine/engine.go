package engine

import (
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// ErrNeedsCopy means that two logs can't be joined entry by entry, and only a
// whole copy will do.
var ErrNeedsCopy = errors.New("the log can't be continued without a whole copy")

// Engine is a database as its guard sees it: positions and settings, never
// entries. Indexes rise along the log but need not be consecutive.
//
// It runs under the guard's scheduler. State and Commit never yield. The guard
// makes one call at a time among Seed, Append, Cut, Lead, Yield, Suspend and an
// Installer's Finish; the others may overlap with anything.
type Engine interface {
	// Features says which optional parts the engine has. The guard asks once, when it has opened the engine.
	Features() Features
	State() State
	// Configure puts the five settings as given, and any drifted one right. It
	// refuses writes before it relaxes anything.
	Configure(settings *api.Settings) error

	// Read returns entries after the given index, about maxBytes of them but at
	// least one, synced or not; a chunk with no data if there are none; or
	// ErrNeedsCopy if they have been trimmed.
	Read(after uint64, maxBytes int) (*api.Chunk, error)
	// Append adds a chunk that continues the log, and returns once it is on disk.
	Append(chunk *api.Chunk) error
	// Cut moves the entries after index to a side file, durably, or returns
	// ErrNeedsCopy.
	Cut(index uint64) error
	// Commit says that this log's entries up to index have a write quorum. Only
	// those may be shown to a client, or acknowledged to one.
	Commit(index uint64)

	// Seed durably writes the first entry of an empty log.
	Seed(term uint64) error
	// Lead appends the entry that opens term, and takes writes after it.
	Lead(term uint64) error
	// Yield stops leading, if it was, before it first yields: waiting clients
	// are told that their outcome is unknown. It returns once Durable is End.
	Yield() error
	// Suspend is Yield for a primary that expects to Lead again at once. It answers
	// no client and End stays put, but clients may be kept waiting: until Lead, after
	// which Commit answers them, or until Yield. Nothing else that changes the log comes between.
	Suspend() error

	// GiveCopy begins a whole copy of the data, which reaches at least Durable.
	GiveCopy() (CopySource, error)
	// TakeCopy begins to receive such a copy. The guard takes one at a time.
	TakeCopy() (CopyTarget, error)
	// DiscardCopy deletes the files that an unfinished copy has left, if any. No copy is being taken meanwhile.
	DiscardCopy() error
}

// State is an engine at one instant. Nothing that it points to is modified later.
type State struct {
	// End is the last entry, and Durable the last that is on disk. Both are
	// zero while the log is empty or damaged.
	End, Durable shard.Position
	Applied      uint64
	// Terms holds the first entry of each term in the log, trimmed ones too.
	Terms    []shard.Position
	Settings *api.Settings
	// Opened is the term in which a primary has seen for itself that a new client can log in and commit, or 0. Its shard
	// is reported as serving only in that term, so news that reaches the guard late can only make a report too cautious.
	Opened uint64
	// Disk is full or damaged. The guard works out a stall from BusySince.
	Disk api.Disk
	// BusySince is when the write or sync under way began, or zero.
	BusySince     time.Time
	HasClientData bool
	DataBytes     uint64
	// Founder says that it has, or is to take, adopted state that the log lacks. It passes that on by leading, and has yet to.
	Founder bool
	// SpareRest, for a log whose indexes are no count of entries, is how long they
	// gather for a follower that the write quorum does without. It never changes.
	SpareRest time.Duration
	// Leases says that a primary answers reads for as long as Gate.Lease allows, without asking again. It never changes.
	Leases bool
	// Conditions are what is wrong with the database. Report adds one.
	Conditions []Condition
	// NeedsCopy says that the log is empty, and that only a whole copy can begin it.
	NeedsCopy bool
	// WantsCopy comes with the condition Unready. It asks for a reseed, which would end that sooner than the engine's own means.
	WantsCopy bool
	// Restartable says that a primary's server has stopped, and that a Restarter could start it again.
	Restartable bool
	// Crowded says that the database's own clients want far more processors than it has.
	Crowded bool
	// BulkLoad says that a primary has lately had megabytes of log on their way to its followers.
	BulkLoad bool
	// Recovered is a count that rises while a database that does not answer yet gets on with its recovery.
	Recovered uint64
	// Backlogged says that Lead would first have much of the log to apply, or that applying it is held up.
	Backlogged bool
	// ApplyWaits says that applying is held up on purpose, as for a user's query, which is no stall.
	ApplyWaits bool
	// Awaited is an index that a client of the primary waits for this follower to apply, or 0. The primary then hears of that promptly.
	Awaited uint64
	// Slots names the readers' positions in the log, such as logical slots, that a primary has, or that a follower would keep if it led.
	Slots []string
	// Alerts are for a person. Their text changes only when their cause does.
	Alerts []string
	// Complaint is what the server has last logged about the cause of an alert. It may change at any time, and may quote a secret.
	Complaint string
	// Version is the database server's, or empty.
	Version string
	// Sessions is nil if the engine does not count them. It is asked only for a status.
	Sessions SessionCounter
}

// SessionCounter says how much of its server a database's clients take. It does not yield.
type SessionCounter interface {
	CountSessions() *api.Sessions
}

// Gate is the guard as its engine sees it.
type Gate interface {
	// Changed says that State is different. It does not yield.
	Changed()
	// ConfirmRead yields until a write quorum has confirmed the term since the
	// call, and returns an error if this replica does not serve.
	ConfirmRead(timeout time.Duration) error
	// ConfirmTerm yields until a write quorum has confirmed the term since the call. It does
	// not wait behind the log, gives no lease, and does not say that the term has opened.
	ConfirmTerm(timeout time.Duration) error
	// Lease is how long after the call of a ConfirmRead that has just succeeded no later term can
	// be committed, if State.Leases or ReadsOnLease is set and this replica is not fenced. It does not yield.
	Lease() time.Duration
	// AwaitLease returns when the lease ends that the followers' own fetches have given, or zero if this replica does not serve.
	// It first yields until that is after beyond, for timeout at most. It asks the followers nothing, and one caller may wait at a time.
	AwaitLease(beyond time.Time, timeout time.Duration) time.Time
	// ReadsOnLease reports whether this replica leads a term in which a read needs only the lease. It does not yield.
	ReadsOnLease() bool
	// Distance is the shortest recent round trip from a primary to its write quorum, or zero. It does not yield.
	Distance() time.Duration
	// Horizon is the latest that a follower has heard from its primary, or zero. It does not yield.
	Horizon() Horizon
	// ConfirmFresh yields until other members have confirmed, since the call, that everything which was committed
	// bound ago is at or below applied. It holds through a pause of any one machine, and needs no primary.
	ConfirmFresh(applied uint64, bound, timeout time.Duration) error
	// AdmitHost refuses a host that the shard is not placed on. An engine asks before it gives a host's certificate anything. It does not yield.
	AdmitHost(host string) error
	// PaceRebuild counts bytes that the engine has taken from the primary by its own means, as in a rewind.
	// It yields until the limits on copies allow more.
	PaceRebuild(bytes int)
	// Status is the replica's status now. It does not yield.
	Status() *api.Status
	// Record is that of Status, for far less work. It does not yield.
	Record() *api.Record
}

// Horizon says that at an instant on this machine's clock, the primary had committed nothing after an index.
type Horizon struct {
	Commit uint64
	At     time.Time
}

// Opener opens an engine on its data. Damaged data is no error: it shows in State.
type Opener func(gate Gate) (Engine, error)
