package postgres

import (
	"encoding/json"
	"errors"
	"hash/crc32"
	"slices"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/slotfile"
)

// A logical slot is no part of the WAL, so by itself it would stay behind when the primary moves.
// The primary therefore publishes its slots in the preface of the chunks that it gives, each replica
// keeps them in its ledger, and a promotion plants them in the server. Two rules make that safe:
//
//   - A state is published only once the WAL that it speaks of has a write quorum.
//   - The primary vacuums no catalog row that the published state needs, until it has published a later one.
//
// So the state that came with a log's last chunk can decode that log. journal/logical-slots.md has the reasons.

// slotSet is a shard's logical slots. It is replaced, never modified.
type slotSet struct {
	// Sum identifies Body, which a chunk leaves out for a follower that has it.
	Sum  uint32    `json:"sum"`
	Body *slotBody `json:"body,omitempty"`
	// Confirmed has each slot's latest position. It moves far more often than the body, and is not worth a sync.
	Confirmed []wal.LSN `json:"confirmed"`
}

type slotBody struct {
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

// newSlotSet returns nil if there are no slots.
func newSlotSet(body slotBody, confirmed []wal.LSN) *slotSet {
	if len(body.Slots) == 0 {
		return nil
	}
	text, _ := json.Marshal(body) // of plain fields
	return &slotSet{Sum: crc32.ChecksumIEEE(text), Body: &body, Confirmed: confirmed}
}

func (s *slotSet) slots() []sharedSlot {
	if s == nil || s.Body == nil {
		return nil
	}
	return s.Body.Slots
}

func (s *slotSet) mappings() []string {
	if s == nil || s.Body == nil {
		return nil
	}
	return s.Body.Mappings
}

func (s *slotSet) names() (names []string) {
	for _, slot := range s.slots() {
		names = append(names, slot.State.Name())
	}
	return names
}

// confirmed is the position at which the slot with that index would be planted.
func (s *slotSet) confirmed(i int) wal.LSN {
	return max(s.Confirmed[i], s.slots()[i].State.Confirmed())
}

// with returns the set with the named slots of an earlier one, which it lacks.
func (s *slotSet) with(earlier *slotSet, names []string) *slotSet {
	body := slotBody{Mappings: slices.Sorted(slices.Values(slices.Concat(s.mappings(), without(earlier.mappings(), s.mappings()))))}
	var confirmed []wal.LSN
	for _, name := range slices.Sorted(slices.Values(slices.Concat(s.names(), names))) {
		from := s
		if slices.Contains(names, name) {
			from = earlier
		}
		i := slices.Index(from.names(), name)
		body.Slots, confirmed = append(body.Slots, from.slots()[i]), append(confirmed, from.Confirmed[i])
	}
	return newSlotSet(body, confirmed)
}

// identify gives each slot the first identity that has its name, and leaves out a slot that has none.
func (s *slotSet) identify(lists ...[]server.SlotID) (slots []server.SlotID) {
	known := slices.Concat(lists...)
	for _, name := range s.names() {
		if i := slices.IndexFunc(known, func(slot server.SlotID) bool { return slot.Name == name }); i >= 0 {
			slots = append(slots, known[i])
		}
	}
	return slots
}

func (s *slotSet) sameBody(other *slotSet) bool {
	return (s == nil) == (other == nil) && (s == nil || s.Sum == other.Sum)
}

// bound lowers a position to the oldest WAL that a slot needs.
func (s *slotSet) bound(at wal.LSN) wal.LSN {
	for _, slot := range s.slots() {
		if slot.State.Valid() {
			at = min(at, slot.State.Restart())
		}
	}
	return at
}

// oldestXmin is 0 if no slot needs the catalog.
func (s *slotSet) oldestXmin() (oldest server.XID) {
	for _, slot := range s.slots() {
		if xmin := slot.State.CatalogXmin(); slot.State.Valid() && (oldest == 0 || xmin.Since(oldest) < 0) {
			oldest = xmin
		}
	}
	return oldest
}

// check is for a set that has come from another replica.
func (s *slotSet) check() error {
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

// slotsAfter returns the set as a chunk that begins at from must give it.
func (v view) slotsAfter(from wal.LSN) *slotSet {
	if set := v.slots.set; set != nil && v.slots.publishedAt != 0 && from > v.slots.publishedAt {
		return &slotSet{Sum: set.Sum, Confirmed: set.Confirmed}
	}
	return v.slots.set
}

// slotView is the set that goes with the log.
type slotView struct {
	set *slotSet
	// publishedAt is where a primary's log ended when it last offered the body. It is 0 on any other replica.
	publishedAt wal.LSN
}

// takeSlots must succeed before the chunk that brought the set is appended.
func (e *Engine) takeSlots(v view, set *slotSet) error {
	if set == nil && v.Slots == nil && !v.SlotsOwn {
		return nil
	}
	if err := set.check(); err != nil {
		return err
	}
	if set != nil && set.Body == nil {
		if set = (&slotSet{Sum: set.Sum, Body: v.Slots.bodyOf(set.Sum), Confirmed: set.Confirmed}); len(set.slots()) != len(set.Confirmed) {
			// Only a replica that was upgraded under this primary can have missed a body, and it will be offered again.
			set = nil
		}
	}
	changed := !set.sameBody(v.Slots) || v.SlotsOwn
	if changed {
		local := v.LocalSlots
		if v.SlotsOwn {
			// Its term may have ended between the making of a slot and its publication.
			states, _, _ := e.home.LogicalSlots(currentData) // data that is being rebuilt will have none
			local = slices.Concat(local, without(slotfile.Names(states), local))
		}
		if err := e.amend(func(l *ledger) { l.Slots, l.SlotsOwn, l.LocalSlots = set, false, local }); err != nil {
			return err
		}
	}
	if e.get(func() { e.slots.slotView = slotView{set: set} }); changed {
		e.listSlots()
	}
	return nil
}

func (s *slotSet) bodyOf(sum uint32) *slotBody {
	if s == nil || s.Sum != sum {
		return nil
	}
	return s.Body
}

// without returns the names that are not among others.
func without(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}
