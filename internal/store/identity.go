package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

var (
	// ErrForeign means that a store is marked for another fleet or another cell.
	ErrForeign = errors.New("wrong store")
	// ErrUninitialised means that a store has no mark yet.
	ErrUninitialised = errors.New("the store has not been initialised: `cellmend apply` does that for the global store, and agents and hosts for a cell's")
)

// owner says which store of which fleet one is. The global store has no cell.
type owner struct{ fleet, cell string }

func (o owner) String() string {
	if o.cell == "" {
		return "the global store of fleet " + o.fleet
	}
	return fmt.Sprintf("the store of cell %s of fleet %s", o.cell, o.fleet)
}

// storeIdentity is the value of a store's key "mark". Every transaction of an agent or host requires the
// mark that it last verified, so replacing it shuts them all out at once.
type storeIdentity struct {
	owner
	// id is new at each reopening. It is restoredID from a restore until then.
	id    string
	epoch uint64
	value []byte
	// revision is that at which it was written, if it was read by a probe.
	revision int64
}

const restoredID = "restored"

func newMark(o owner, id string, epoch uint64) *storeIdentity {
	return &storeIdentity{o, id, epoch, encode(epoch, []byte(id+"/"+o.fleet+"/"+o.cell)), 0}
}

// decodeMark returns nil for a missing value.
func decodeMark(value []byte) (*storeIdentity, error) {
	epoch, body, err := decode(markKey, value)
	if value == nil || err != nil {
		return nil, err
	}
	parts := strings.Split(string(body), "/")
	if len(parts) != 3 {
		return nil, fmt.Errorf("%s is damaged", markKey)
	}
	return &storeIdentity{owner{parts[1], parts[2]}, parts[0], epoch, value, 0}, nil
}

func readMark(kv KV) (*storeIdentity, int64, error) {
	result, err := transact(kv, &Txn{Then: []Op{Get(markKey)}})
	if err != nil {
		return nil, 0, err
	}
	m, err := decodeMark(result.Results[0].Value())
	return m, result.Revision, err
}

// check refuses the mark of another store, or none.
func (o owner) check(m *storeIdentity) error {
	switch {
	case m == nil:
		return ErrUninitialised
	case m.owner != o:
		return fmt.Errorf("%w: this is %s, not %s; check the addresses in the configuration", ErrForeign, m.owner, o)
	case m.id == leftID:
		return ErrLeftBehind
	}
	return nil
}

// replaceMark gives a store a new identity and drops every lock, unless its mark
// is no longer old or another condition fails. It returns the new mark, or nil
// if another got there first.
func (o owner) replaceMark(s sched.Scheduler, kv KV, old *storeIdentity, epoch uint64, also ...Cond) (*storeIdentity, error) {
	m := newMark(o, o.nextID(s, old, epoch), epoch)
	result, err := transact(kv, &Txn{If: append(also, old.unchanged()), Then: m.install()})
	if err != nil || !result.Succeeded {
		return nil, err
	}
	return m, nil
}

// nextID is random. For a global store that has ever been restored or emptied, a dot and the epoch that followed come after that.
func (o owner) nextID(s sched.Scheduler, old *storeIdentity, epoch uint64) string {
	born := epoch
	if old != nil && old.id != restoredID && old.id != leftID {
		born = bornIn(old.id)
	}
	if o.cell != "" || born == 0 {
		return randomID(s) + precautionAfter(old)
	}
	return fmt.Sprint(randomID(s), precautionAfter(old), ".", born)
}

// bornIn returns that epoch, or 0 if the id has none.
func bornIn(id string) uint64 {
	_, text, _ := strings.Cut(id, ".")
	epoch, _ := strconv.ParseUint(text, 10, 64)
	return epoch
}

func randomID(s sched.Scheduler) string { return fmt.Sprintf("%016x", s.Rand().Uint64()) }

// unchanged requires the store to have this mark still, or none if it is nil.
func (m *storeIdentity) unchanged() Cond {
	if m == nil {
		return Is(markKey, nil)
	}
	return Is(markKey, m.value)
}

func (m *storeIdentity) install() []Op {
	return []Op{Put(markKey, m.value), Delete(LockPrefix).Prefix(), Delete(reopeningPrefix).Prefix()}
}

// epochOrigin is 2026-01-01 in Unix time.
const epochOrigin = 1_767_225_600

// reopen replaces a store's mark with one whose epoch is above every epoch seen.
//
// The epoch is also at least the seconds since epochOrigin, which puts it above
// one that nobody at hand remembers, as when one backup is restored twice. In the
// global store, where it numbers terms, that needs two things. The second must be
// over before a term is reserved in it. And the clock must be read after the
// latest restore, which a key written beforehand proves, since two restores of
// one backup look the same. The seconds of other regions' epochs are waited out too.
//
// An agent gives a doubted global store the next epoch instead. It may have been replaced while it was down or cut
// off, and the clock would then put it, and its terms, above the store that the operator has chosen.
func (o owner) reopen(s sched.Scheduler, kv KV, old *storeIdentity, seen uint64, place Place) (*storeIdentity, error) {
	if o.cell != "" {
		return o.replaceMark(s, kv, old, max(seen+1, clockEpoch(s.Wall())))
	}
	proof := Put(reopeningPrefix+randomID(s), encode(0, nil))
	if result, err := transact(kv, &Txn{If: []Cond{old.unchanged()}, Then: []Op{proof}}); err != nil || !result.Succeeded {
		return nil, err
	}
	now := s.Wall()
	byClock := shard.InEra(shard.Era(seen), clockEpoch(now))
	if old != nil && old.doubted() {
		byClock = 0
	}
	least := max(seen+1, byClock)
	wait := time.Duration(place.skips(least)) * time.Second
	if byClock > seen {
		wait += time.Second - time.Duration(now.Nanosecond())
	}
	if wait > 0 {
		s.Sleep(wait)
	}
	return o.replaceMark(s, kv, old, least+place.skips(least), Is(proof.Key, proof.Value))
}

// clockEpoch is 0 for a clock that is far ahead, so that it can't use up the epochs.
func clockEpoch(now time.Time) uint64 {
	if seconds := now.Unix() - epochOrigin; seconds > 0 && seconds < math.MaxInt32/2 {
		return uint64(seconds)
	}
	return 0
}

// Seal returns the writes that close a restored copy of a store: they drop every
// lock, and leave a mark under which no agent or host does anything but reopen
// it. They depend only on the copy, so every member can apply them offline. It
// refuses a copy of any store but that cell's, or the global store if cell is "".
func Seal(fleet, cell string, read func(key string) []byte) ([]Op, error) {
	m, err := decodeMark(read(markKey))
	if err != nil {
		return nil, err
	}
	if err := (owner{fleet, cell}).check(m); err != nil {
		return nil, err
	}
	return m.sealed().install(), nil
}

func (m *storeIdentity) sealed() *storeIdentity { return newMark(m.owner, restoredID, m.epoch) }

// memory is what has been seen of a store. The zero value means that the store has never been seen.
type memory struct {
	id       string
	epoch    uint64
	revision int64
	// mirrored is a revision of the global store up to which a cell's mirror is whole.
	mirrored int64
	// mirror is the id of the cell's store when it was last found to have every hold.
	// Another id shows that the store may have lost one since. 0.1 stores none.
	mirror string
	// home is where the global store was seen. Releases before 0.3 store none.
	home home
	// left has the addresses of its earlier homes, where an old copy may still run.
	left home
	// latest is the latest write seen. Releases before 0.3 store none.
	latest write
}

// contradicts reports whether a store that shows this mark and revision, in
// answer to a request sent after the memory was formed, has gone backward.
func (m memory) contradicts(found *storeIdentity, revision int64) bool {
	if m.id == "" || found.epoch > m.epoch {
		return false
	}
	return found.id != m.id || revision < m.revision
}

func (m *memory) MarshalVT() ([]byte, error) {
	return fmt.Appendln(nil, m.id, m.epoch, m.revision, m.mirrored,
		cmp.Or(m.mirror, blank), cmp.Or(m.home, blank), cmp.Or(m.left, blank), m.latest.revision, m.latest.key), nil
}

// blank stands for an empty field of a memory that others follow.
const blank = "-"

func (m *memory) UnmarshalVT(body []byte) error {
	n, err := fmt.Sscan(string(body), &m.id, &m.epoch, &m.revision, &m.mirrored, &m.mirror, &m.home, &m.left, &m.latest.revision, &m.latest.key)
	for _, field := range []*string{&m.mirror, (*string)(&m.home), (*string)(&m.left)} {
		if *field == blank {
			*field = ""
		}
	}
	if n >= 4 {
		return nil
	}
	return err
}
