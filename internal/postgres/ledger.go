package postgres

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/shard"
)

const formatVersion = 1

var errDamaged = errors.New("the checksum is wrong")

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

// era is one timeline, from the boundary Begin on. The first is the one that
// the cluster was made or adopted in, and each promotion adds another.
type era struct {
	Term     uint64  `json:"term"`
	Timeline uint32  `json:"timeline"`
	Begin    wal.LSN `json:"begin"`
}

// ledger is what a replica stores beside its log. It is replaced, never modified.
type ledger struct {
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
	// Led says that the server was told to promote, so pg_wal may be ahead of the log.
	Led  bool      `json:"led"`
	Data condition `json:"data"`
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

// history returns a timeline's history file.
func (l *ledger) history(timeline uint32) []byte {
	text := []byte(l.Ancestry)
	for i, era := range l.Eras[1:] {
		if era.Timeline <= timeline {
			text = fmt.Appendf(text, "%d\t%s\tterm %s\n", l.Eras[i].Timeline, era.Begin, shard.FormatTerm(era.Term))
		}
	}
	return text
}

func (l *ledger) encode() []byte { return seal(l) }

// seal gives a version, a checksum and JSON.
func seal(value any) []byte {
	body, _ := json.Marshal(value) // of plain fields
	header := binary.BigEndian.AppendUint32([]byte{formatVersion}, crc32.ChecksumIEEE(append([]byte{formatVersion}, body...)))
	return append(header, body...)
}

// unseal reads what seal gave. Its errors name the file as what.
func unseal(what string, content []byte, value any) error {
	const header = 5
	if len(content) < header || binary.BigEndian.Uint32(content[1:]) != crc32.ChecksumIEEE(slices.Concat(content[:1], content[header:])) {
		return fmt.Errorf("%s: %w", what, errDamaged)
	}
	if content[0] != formatVersion {
		return fmt.Errorf("%s has format version %d: this build reads version %d", what, content[0], formatVersion)
	}
	return json.Unmarshal(content[header:], value)
}

func decodeLedger(content []byte) (*ledger, error) {
	l := new(ledger)
	if err := unseal("the ledger", content, l); err != nil {
		return nil, err
	}
	if len(l.Eras) == 0 {
		return nil, fmt.Errorf("the ledger lists no timeline: %w", errDamaged)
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
	log          *wal.Log
	end, exposed wal.LSN
	rewrites     int
	// recent is the bytes just before end, if any are at hand.
	recent []byte
}

// look returns the log as it is now. Its ledger is nil if there is none.
func (e *Engine) look() (v view) {
	e.get(func() { v = e.view() })
	return v
}

// view is look, for a caller that holds mu.
func (e *Engine) view() view {
	return view{e.ledger, e.log, e.end, e.exposed, e.rewrites, e.relaying.recent}
}

// unchanged returns an error if what was read through a view can't be trusted.
func (e *Engine) unchanged(v view) error {
	if e.look().rewrites != v.rewrites {
		return errors.New("the log was cut or replaced while it was read")
	}
	return nil
}
