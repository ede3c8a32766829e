package postgres

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/restore"
	"cellmend/internal/postgres/sealed"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/slots"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/shard"
)

// A ledger or a chunk has the later version only if it lists a kept era, which a reader of the first would take for a timeline.
const formatVersion, keptVersion = sealed.FirstVersion, sealed.KeptVersion

func versionOf(eras []era) byte {
	if slices.ContainsFunc(eras, func(era era) bool { return era.Kept }) {
		return keptVersion
	}
	return formatVersion
}

var (
	errForeign = errors.New("it is another shard's")
)

// condition says how the server's data stands to the log.
type condition string

const (
	// sound data reflects some beginning of the log.
	sound condition = "sound"
	// diverged data reflects a tail that was cut, on a timeline that the log still has.
	diverged condition = "diverged"
	// lost data can only be replaced.
	lost condition = "lost"
)

// era is the part of the log, from the boundary Begin on, that has one term and one
// timeline. The first is the one that the cluster was made or adopted in, and each
// term adds another. A timeline number that a promotion skipped has an empty one.
type era struct {
	Term     uint64  `json:"term"`
	Timeline uint32  `json:"timeline"`
	Begin    wal.LSN `json:"begin"`
	// Kept says that the server led the term before too, and stayed on its timeline.
	Kept bool `json:"kept,omitempty"`
}

// ledger is what a replica stores beside its log. It is replaced, never modified.
type ledger struct {
	// Shard is Options.Shard, from when the ledger was first opened.
	Shard       string          `json:"shard,omitempty"`
	System      uint64          `json:"system"`
	SegmentSize wal.SegmentSize `json:"segment_size"`
	// Secret is the same on all of a shard's replicas.
	Secret server.Secret `json:"secret"`
	// Ancestry is the history file of the first era's timeline.
	Ancestry string `json:"ancestry"`
	// Eras is written before the WAL that it describes, so it may run past the log's end.
	Eras []era `json:"eras"`
	// Sealed is a boundary that is on disk in the log.
	Sealed wal.LSN `json:"sealed"`
	// Followed is where the last era that came from another replica began, or 0.
	Followed wal.LSN `json:"followed,omitempty"`
	// Archived is the archive's mark as it was last saved. The log is kept from there on.
	Archived archive.Mark `json:"archived,omitzero"`
	slots.Stored
	// Restores are those that led to this history, oldest first.
	Restores []restore.Made `json:"restores,omitempty"`
	// Revoked is from the last of those. Each primary makes the changes that are still due.
	Revoked restore.Revoked `json:"revoked,omitempty"`
	// Reviewed is a boundary up to which the log has touched no role that has a note in Revoked.
	Reviewed wal.LSN `json:"reviewed,omitempty"`
	// Founding says that the data was adopted, and its first primary has yet to pass on its slots, settings and access rules.
	Founding bool `json:"founding,omitempty"`
	// Led says that the server was told to promote, so pg_wal may be ahead of the log.
	Led     bool    `json:"led"`
	LastRun lastRun `json:"last_run,omitzero"`
	// Unsignalled says that it has stopped leading, and its standby.signal has yet to be written.
	Unsignalled bool      `json:"unsignalled,omitempty"`
	Data        condition `json:"data"`
	// Measured says that the list of what the data's files must hold has been stored, so that its loss is noticed.
	Measured bool `json:"measured,omitempty"`
	// HasLosses says the same of a list of what they have lost.
	HasLosses bool `json:"has_losses,omitempty"`
}

// erasUpTo returns the eras that have a record in a log that ends at end.
func (l *ledger) erasUpTo(end wal.LSN) []era {
	n := len(l.Eras)
	for n > 1 && l.Eras[n-1].Begin >= end {
		n--
	}
	return l.Eras[:n:n]
}

// eraAt returns the era of the record that ends at end.
func (l *ledger) eraAt(end wal.LSN) era {
	eras := l.erasUpTo(end)
	return eras[len(eras)-1]
}

func (l *ledger) position(end wal.LSN) shard.Position {
	return shard.Position{Term: l.eraAt(end).Term, Index: uint64(end)}
}

// termsUpTo gives each term the index just after the term before it, so that
// the guard finds a record boundary where two logs part.
func (l *ledger) termsUpTo(end wal.LSN) []shard.Position {
	var terms []shard.Position
	for i, era := range l.erasUpTo(end) {
		if i == 0 || era.Term != l.Eras[i-1].Term {
			terms = append(terms, shard.Position{Term: era.Term, Index: uint64(era.Begin) + 1})
		}
	}
	return terms
}

// lastRestore is the one that began this history, or zero. The ledger may be nil.
func (l *ledger) lastRestore() restore.Made {
	if l == nil {
		return restore.Made{}
	}
	return restore.Last(l.Restores)
}

func (l *ledger) encode() []byte {
	if len(l.Restores) > 0 {
		return sealed.EncodeAs(sealed.RestoredVersion, l)
	}
	return sealed.EncodeAs(versionOf(l.Eras), l)
}

func decodeLedger(content []byte) (*ledger, error) {
	l := new(ledger)
	if err := sealed.Decode("the ledger", content, l); err != nil {
		return nil, err
	}
	if len(l.Eras) == 0 {
		return nil, fmt.Errorf("the ledger lists no timeline: %w", sealed.ErrDamaged)
	}
	return l, nil
}

func readLedger(home *server.Home, dir string) (*ledger, error) {
	content, err := home.ReadFile(filepath.Join(dir, ledgerFile))
	if err != nil {
		return nil, err
	}
	return decodeLedger(content)
}

// amend durably changes the current ledger. The change is made under mu.
func (e *Engine) amend(change func(*ledger)) error {
	e.saving.Lock()
	defer e.saving.Unlock()
	var next ledger
	e.get(func() {
		next = *e.ledger
		change(&next)
	})
	if err := e.home.Put(filepath.Join(current, ledgerFile), next.encode()); err != nil {
		return e.checkSync(err)
	}
	e.set(func() { e.ledger = &next })
	return nil
}

// view is the log at one instant.
type view struct {
	*ledger
	log              *wal.Log
	end, replayLimit wal.LSN
	rewrites         int
	archived         archive.Mark
	// recent is the bytes just before end, if any are at hand.
	recent []byte
	slots  slots.Offer
}

// look returns the log as it is now. Its ledger is nil if there is none.
func (e *Engine) look() (v view) {
	e.get(func() { v = e.view() })
	return v
}

// view is look, for a caller that holds mu.
func (e *Engine) view() view {
	return view{e.ledger, e.log, e.end, e.replayLimit, e.rewrites, e.archive.Mark(), e.relaying.recent, e.slots.Offer()}
}

// unchanged returns an error if what was read through a view can't be trusted.
func (e *Engine) unchanged(v view) error {
	if e.look().rewrites != v.rewrites {
		return wal.ErrRewritten
	}
	return nil
}
