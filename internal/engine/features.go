package engine

import (
	"cellmend/api"
	"cellmend/internal/shard"
)

// Features are the parts that only some engines have. Each is nil if the engine has no use for it.
// An engine that wraps another passes them all on by passing on this one value.
type Features struct {
	Declarer         Declarer
	FileKeeper       FileKeeper
	LocalKeeper      LocalKeeper
	ApplyWaiter      ApplyWaiter
	LeisurelyApplier LeisurelyApplier
	ReaderEvicter    ReaderEvicter
	RoomKeeper       RoomKeeper
	Pacer            Pacer
	CapacityKeeper   CapacityKeeper
	Quiescer         Quiescer
	Greeter          Greeter
	BackupKeeper     BackupKeeper
	Spooler          Spooler
	LogKeeper        LogKeeper
	MemberKeeper     MemberKeeper
	VerifierTaker    VerifierTaker
	Positioner       Positioner
	Restarter        Restarter
}

// Restarter is implemented by an engine whose database is a process of its own, which can crash while the guard and the log are whole.
type Restarter interface {
	// RestartServer begins to start a primary's server again in the term that it leads, if State.Restartable holds. The log must keep every
	// entry that it has ever had, and no client may be shown one before it has a write quorum. The guard makes one call at a time
	// among this, Lead, Yield and Suspend. So it leaves the recovery running, which Yield ends. Until then Applied is 0, and a setting is drifted.
	RestartServer(term uint64) error
}

// VerifierTaker is implemented by an engine whose database stores the fleet's password as a SCRAM verifier.
type VerifierTaker interface {
	// TakeVerifier comes just before Seed, which is then to use the shard's own verifier in place of the machine's. It does not yield.
	TakeVerifier(verifier string)
}

// Declarer is implemented by an engine whose database can be described in a fleet file.
type Declarer interface {
	// Declare keeps a declaration, and makes the database like it as far as that needs no restart. It may overlap with anything.
	Declare(declaration *api.Declaration) error
	// Declared does not yield, and its result is not modified later.
	Declared() *api.Declared
}

// Vetter is a Declarer that can judge a declaration without taking it.
type Vetter interface {
	// Vet returns what the database would object to. It changes nothing, and may overlap with anything.
	Vet(request *api.VetRequest) (objections []string, err error)
}

// FileKeeper is implemented by an engine whose database has files of its own, which catching up with the log does not put right.
type FileKeeper interface {
	// DistrustFiles durably sets the condition Damaged, until a whole copy replaces them.
	DistrustFiles(why string) error
	// AcceptDamage forgets the damage that has been found, and lets the next Lead go ahead though it is found again.
	AcceptDamage() error
}

// LocalKeeper is implemented by an engine whose database keeps data or settings which its log does not carry.
type LocalKeeper interface {
	// Unshared is asked before a planned move. A primary objects by giving a Loss, which says in the engine's own words what the move would
	// lose and what the operator can do. If it gives none, the engine must not let such a thing be made unless the operator gives it up.
	Unshared() *api.Unshared
}

// ApplyWaiter is implemented by an engine whose clients can have a commit wait until followers have applied it.
type ApplyWaiter interface {
	// AppliedByQuorum says that k eligible followers have applied the entries up to index. It does not yield.
	AppliedByQuorum(index uint64)
}

// LeisurelyApplier is implemented by an engine whose followers let entries gather before they apply them, while nobody waits for that.
type LeisurelyApplier interface {
	// Hurry says that someone may be waiting. It does not yield.
	Hurry()
	// Unhurried reports whether nobody is. The follower may then be sent its entries late too. It does not yield.
	Unhurried() bool
}

// ReaderEvicter is implemented by an engine whose followers' readers can keep them from applying the log. It sets State.ApplyWaits meanwhile.
type ReaderEvicter interface {
	// EvictReaders cancels the long reads that are in the way, unless the operator has said how long they may be. It yields.
	EvictReaders()
}

// RoomKeeper is implemented by an engine that, as a primary, holds writes back before they fill its followers. The measure is the
// engine's own: an index of its log, or bytes of data.
type RoomKeeper interface {
	// RoomUntil is the point at which this replica would be full, or 0 if that is not known. It does not yield.
	RoomUntil() uint64
	// QuorumHasRoom says that k eligible followers have room up to a point, which is 0 if there are too few. It does not yield.
	QuorumHasRoom(until uint64)
}

// Pacer is implemented by a RoomKeeper that also slows its writers for a follower which the write quorum does without.
type Pacer interface {
	// SlowestHasRoom gives the least room among the eligible followers that count, or 0 if none has a limit. It does not yield.
	SlowestHasRoom(until uint64)
}

// CapacityKeeper is implemented by an engine whose replicas die of more data than they were given memory for. Unlike
// room, capacity does not vary with what else a machine does, so a primary can afford to heed every member's.
type CapacityKeeper interface {
	// Capacity is the most bytes of data that this replica may hold, or 0 if that is not known. It does not yield.
	Capacity() uint64
	// CohortHolds gives the least capacity among the members that follow, or 0 if none is known. It does not yield.
	CohortHolds(bytes uint64)
}

// Greeter is implemented by an engine whose chunks carry state that a follower may have missed, and that an idle shard would not send
// again.
type Greeter interface {
	// Greet says that a new run of a follower has begun to fetch from this primary. It does not yield.
	Greet()
}

// Quiescer is implemented by an engine whose clients have transactions, which a planned move should let end. See package quiesce.
type Quiescer interface {
	// Quiesce yields for about as long as the request allows.
	Quiesce(request *api.QuiesceRequest) (*api.Transactions, error)
}

// BackupKeeper is implemented by an engine that takes backups by itself, and can bring one back beside its present data.
type BackupKeeper interface {
	// Backups and Backup do not yield. The result of Backups is never nil, and is not modified later.
	Backups() *api.Backups
	Backup(request *api.BackupRequest) (*api.BackupReport, error)
	// RestoreStep leaves the log and the database as they are. It may overlap with anything.
	RestoreStep(request *api.RestoreStepRequest) (*api.Preparation, error)
	// Install is like an Installer's Finish, for prepared data. Every entry of the new log has that term, and the old data is kept aside.
	// A repeat does nothing.
	Install(term uint64, request *api.InstallRequest) error

	// Outline is asked of a primary, and does not yield. It fails if the shard's replicas can't be reseeded from a backup.
	Outline() (*api.Outline, error)
	// FromBackup recovers data whose log is a beginning of the primary's, and returns where that ends. finish is like
	// an Installer's. It is nil if a whole copy is to be taken instead.
	FromBackup(reseed Reseed) (end shard.Position, finish func() error, err error)
}

// Reseed is the guard as FromBackup sees it. Both methods yield.
type Reseed interface {
	// Outline asks the primary for its own.
	Outline() (*api.Outline, error)
	// GoesOn is asked often, and has the primary keep its log meanwhile.
	GoesOn(progress *api.CopyProgress) bool
}
