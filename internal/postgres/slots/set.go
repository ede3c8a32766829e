package slots

import (
	"encoding/json"
	"errors"
	"hash/crc32"
	"math"
	"slices"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// Set is a shard's logical slots. It is replaced, never modified.
type Set struct {
	// Sum identifies Body, which a chunk leaves out for a follower that has it.
	Sum  uint32   `json:"sum"`
	Body *setBody `json:"body,omitempty"`
	// Confirmed has each slot's latest position. It moves far more often than the body, and is not worth a sync.
	Confirmed []wal.LSN `json:"confirmed"`
}

type setBody struct {
	Slots []sharedSlot `json:"slots"`
	// Mappings names the files by which decoding follows catalog rows that VACUUM FULL has moved. Replay makes them.
	Mappings []string `json:"mappings,omitempty"`
}

type sharedSlot struct {
	State server.SlotState `json:"state"`
	// Snapshot is the file with which decoding begins, if there is one. Without it the server
	// would skip the transactions that were open at the slot's restart position.
	SnapshotName string `json:"snapshot_name,omitempty"`
	Snapshot     []byte `json:"snapshot,omitempty"`
	// Unheld says that the primary could not keep the catalog rows that this state needs.
	Unheld bool `json:"unheld,omitempty"`
}

// newSet returns nil if there are no slots.
func newSet(body setBody, confirmed []wal.LSN) *Set {
	if len(body.Slots) == 0 {
		return nil
	}
	text, _ := json.Marshal(body) // of plain fields
	return &Set{Sum: crc32.ChecksumIEEE(text), Body: &body, Confirmed: confirmed}
}

func (s *Set) slots() []sharedSlot {
	if s == nil || s.Body == nil {
		return nil
	}
	return s.Body.Slots
}

func (s *Set) mappings() []string {
	if s == nil || s.Body == nil {
		return nil
	}
	return s.Body.Mappings
}

// Names lists the slots in order. Like every method, it takes a nil Set for an empty one.
func (s *Set) Names() (names []string) {
	for _, slot := range s.slots() {
		names = append(names, slot.State.Name())
	}
	return names
}

// AnyValid reports whether a consumer could read from any of the slots.
func (s *Set) AnyValid() bool {
	return slices.ContainsFunc(s.slots(), func(slot sharedSlot) bool { return slot.State.Valid() })
}

func namesOf(states []server.SlotState) (names []string) {
	for _, state := range states {
		names = append(names, state.Name())
	}
	return names
}

// confirmed is the position at which the slot with that index would be restored.
func (s *Set) confirmed(i int) wal.LSN {
	return max(s.Confirmed[i], s.slots()[i].State.Confirmed())
}

// with returns the set with the named slots of an earlier one, which it lacks.
func (s *Set) with(earlier *Set, names []string) *Set {
	body := setBody{Mappings: slices.Sorted(slices.Values(slices.Concat(s.mappings(), without(earlier.mappings(), s.mappings()))))}
	var confirmed []wal.LSN
	for _, name := range slices.Sorted(slices.Values(slices.Concat(s.Names(), names))) {
		from := s
		if slices.Contains(names, name) {
			from = earlier
		}
		i := slices.Index(from.Names(), name)
		body.Slots, confirmed = append(body.Slots, from.slots()[i]), append(confirmed, from.Confirmed[i])
	}
	return newSet(body, confirmed)
}

// identify gives each slot the first identity that has its name, and leaves out a slot that has none.
func (s *Set) identify(lists ...[]server.SlotID) (slots []server.SlotID) {
	known := slices.Concat(lists...)
	for _, name := range s.Names() {
		if i := slices.IndexFunc(known, func(slot server.SlotID) bool { return slot.Name == name }); i >= 0 {
			slots = append(slots, known[i])
		}
	}
	return slots
}

func (s *Set) sameBody(other *Set) bool {
	return (s == nil) == (other == nil) && (s == nil || s.Sum == other.Sum)
}

// Bound lowers a position to the oldest WAL that a slot needs.
func (s *Set) Bound(at wal.LSN) wal.LSN {
	for _, slot := range s.slots() {
		if slot.State.Valid() {
			at = min(at, slot.State.Restart())
		}
	}
	return at
}

// oldestWAL is beyond any position if no slot needs WAL.
func (s *Set) oldestWAL() wal.LSN { return s.Bound(math.MaxUint64) }

// Position returns where a slot would begin to read the WAL if it were restored, and how far its consumer has acknowledged.
func (s *Set) Position(name string) (restart, confirmed wal.LSN) {
	i := slices.Index(s.Names(), name)
	if i < 0 {
		return 0, 0
	}
	return s.slots()[i].State.Restart(), s.confirmed(i)
}

// oldestXmin is 0 if no slot needs the catalog.
func (s *Set) oldestXmin() (oldest server.XID) {
	for _, slot := range s.slots() {
		if xmin := slot.State.CatalogXmin(); slot.State.Valid() && (oldest == 0 || xmin.Since(oldest) < 0) {
			oldest = xmin
		}
	}
	return oldest
}

// check refuses a malformed set. It is applied to each one that comes from another replica.
func (s *Set) check() error {
	for _, slot := range s.slots() {
		if _, named := server.SnapshotAt(slot.SnapshotName); len(s.Confirmed) != len(s.slots()) || !named && slot.SnapshotName != "" {
			return errors.New("the list of logical slots is malformed")
		}
		if err := slot.State.Check(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Set) bodyOf(sum uint32) *setBody {
	if s == nil || s.Sum != sum {
		return nil
	}
	return s.Body
}
