package slots

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// askTimeout bounds a request to the server that must not hold up a promotion or a publication.
const askTimeout = 1250 * time.Millisecond

// Stored is the part of a replica's ledger that concerns slots.
type Stored struct {
	// Slots is the shard's logical slots. SlotsOwn says that this replica published them, and has followed no other since.
	Slots    *Set `json:"slots,omitempty"`
	SlotsOwn bool `json:"slots_own,omitempty"`
	// LocalSlots names those of the shard's slots that this server's data may have.
	LocalSlots []string `json:"local_slots,omitempty"`
}

// View is a replica at one instant. It is zero if the replica has no data.
type View struct {
	Stored
	Log         *wal.Log
	End, Commit wal.LSN
	// FirstTerm is where the shard's first term began, and Followed where the last one began that another replica led. Each may be 0.
	FirstTerm, Followed wal.LSN
	// Leading says that it is a primary, and Standby that its server answers and is in recovery.
	Leading, Standby bool
}

// Replica is what a Keeper needs of the replica that it serves.
type Replica interface {
	View() View
	// Amend durably changes what is stored.
	Amend(change func(*Stored)) error
	// AtLogEnd calls note with the end of the log, which does not grow meanwhile.
	AtLogEnd(note func(end wal.LSN))
	// AwaitQuorum waits until the WAL that a primary's server has flushed has a write quorum. With flush, that is all its WAL.
	AwaitQuorum(ctx context.Context, flush bool) error
	// UnlessChanging does work while the server keeps its role, or nothing if that is being changed.
	UnlessChanging(work func() error) error
	// Changed says that Usable may have a new answer.
	Changed()
}

// Options configure a Keeper.
type Options struct {
	Replica Replica
	Home    *server.Home
	// Session is shared with others, so no query on it may be cancelled or take long.
	Session *server.Session
	// Data is the server's data directory within Home.
	Data string
	Log  *slog.Logger
}

// Keeper has one replica's knowledge of its shard's slots.
type Keeper struct {
	replica Replica
	home    *server.Home
	session *server.Session
	data    string
	log     *slog.Logger
	// Mappings are the files that the slots need beside the WAL.
	Mappings Mappings
	drops    unheardDrops
	// publishing holds a value while the set is published.
	publishing chan struct{}

	// mu guards the rest, and is never held across I/O or a call to the replica.
	mu    sync.Mutex
	offer Offer
	// offered is when offer.at last moved, and greeted says that a follower has started since then.
	offered time.Time
	greeted bool
	// usable names the slots that a primary has, or that a follower could take over.
	usable []string
	// announced has the slots of the last set that a record in the log has carried.
	announced []server.SlotID
}

// NewKeeper returns a Keeper that knows of no slots until Reset.
func NewKeeper(opts Options) *Keeper {
	return &Keeper{
		replica: opts.Replica, home: opts.Home, session: opts.Session, data: opts.Data, log: opts.Log, publishing: make(chan struct{}, 1),
		Mappings: Mappings{home: opts.Home, dir: filepath.Join(opts.Data, server.MappingsDir)},
	}
}

func (k *Keeper) locked(use func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	use()
}

// Reset takes the set of data that has just been opened or replaced.
func (k *Keeper) Reset(set *Set) { k.locked(func() { k.offer, k.usable = Offer{Set: set}, nil }) }

// Offer returns the latest set. One that is taken after the log's end was read may go with any chunk up to that end.
func (k *Keeper) Offer() (offer Offer) {
	k.locked(func() { offer = k.offer })
	return offer
}

// Usable names the slots that this replica has, if it leads, or would have once it was promoted, as of the last Review.
func (k *Keeper) Usable() (names []string) {
	k.locked(func() { names = k.usable })
	return names
}

// Review finds out which slots are usable.
func (k *Keeper) Review() {
	v, set := k.replica.View(), k.Offer().Set
	var usable []string
	for _, slot := range set.slots() {
		if v.SlotsOwn || k.obstacle(v, set, slot) == "" {
			usable = append(usable, slot.State.Name())
		}
	}
	k.locked(func() { k.usable = usable })
}

// Alerts says what keeps slots from following a failover, where only the operator can put that right.
func (k *Keeper) Alerts(ctx context.Context) (alerts []string) {
	v, set := k.replica.View(), k.Offer().Set
	report := func(what string, names []string) {
		if len(names) > 0 {
			alerts = append(alerts, what+strings.Join(names, ", "))
		}
	}
	var unheld []string
	for _, slot := range set.slots() {
		if slot.Unheld && v.Leading {
			unheld = append(unheld, slot.State.Name())
		}
	}
	report("the guard needs one free replication slot and WAL sender, or a failover would lose these logical slots: ", unheld)
	report("a failover to this standby would lose both its own and the primary's logical slots of the same name: on this replica only, drop ",
		k.clashing(v, set))
	report("this replica would give no changes from these logical slots, since it may not load their plugin ("+howToAllow+"): ",
		k.blockedPlugins(ctx, set))
	return alerts
}

// row asks on the shared session, which a query that is cancelled would cost.
func (k *Keeper) row(ctx context.Context, sql string) ([]string, error) {
	return k.session.Row(context.WithoutCancel(ctx), sql)
}

// without returns the names that are not among others.
func without(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}
