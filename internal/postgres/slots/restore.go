package slots

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// OnStandbysSince is the first version in which a logical slot can be made on a standby.
const OnStandbysSince = 16

// obstacle says why this replica could not decode for a slot, or returns "".
func (k *Keeper) obstacle(v View, set *Set, slot sharedSlot) string {
	switch {
	case slices.Contains(k.clashing(v, set), slot.State.Name()):
		return "this replica has a slot of its own by that name"
	case !slot.State.Valid():
		return ""
	case slot.Unheld:
		return "the primary could not keep the catalog rows that it needs, for want of a free slot or WAL sender"
	case v.Log == nil || slot.State.Restart() < v.Log.Start():
		return "it needs WAL from before this replica's log begins"
	}
	return ""
}

// clashing names the standby's own slots that are named like one of the shard's. With the shard's restored in
// its place, each consumer would miss what the other had read, and neither would know.
func (k *Keeper) clashing(v View, set *Set) (names []string) {
	if set == nil || v.SlotsOwn || v.FirstTerm == 0 {
		return nil
	}
	states, _, _ := k.home.LogicalSlots(k.data) // no server starts on one that can't be read
	foreign := without(set.Names(), v.LocalSlots)
	for _, state := range states {
		// One that has not moved since the adoption is the copy of the primary's that an earlier manager kept.
		if slices.Contains(foreign, state.Name()) && state.Confirmed() > v.FirstTerm && k.home.Version(k.data) >= OnStandbysSince {
			names = append(names, state.Name())
		}
	}
	return names
}

// GiveUp makes every slot invalid, for a promotion that may lack acknowledged writes. A consumer may have read those, and would then skip
// the new changes that take their positions. Each chunk of the term carries the result, so a failover can't bring a slot back.
func (k *Keeper) GiveUp() error {
	set := k.Offer().Set
	if !set.AnyValid() {
		return nil
	}
	var body setBody
	for _, slot := range set.slots() {
		body.Slots = append(body.Slots, sharedSlot{State: slot.State.Invalidated()})
		k.logLoss(slot.State, "its consumer may have read writes that the shard has given up")
	}
	return k.Take(k.replica.View().Stored, newSet(body, set.Confirmed))
}

func (k *Keeper) logLoss(state server.SlotState, cause string) {
	k.log.Error("a logical slot is lost: drop it, and have its consumer start again", "slot", state.Name(), "cause", cause)
}

// NeedsPlanting reports whether the server lacks some of the shard's slots. It reads them only as it starts.
func (k *Keeper) NeedsPlanting() bool {
	set := k.Offer().Set
	return len(k.stillHeld(k.replica.View(), set)) < len(set.slots())
}

// stillHeld names the slots that a replica which was the last to lead has still, and need not restore. One that the server's own recovery
// has invalidated is restored if it can be. So is one past its published position, since an allowed poll may have gone unanswered.
func (k *Keeper) stillHeld(v View, set *Set) (names []string) {
	if !v.SlotsOwn {
		return nil
	}
	states, _, _ := k.home.LogicalSlots(k.data) // one that can't be read is restored
	for _, state := range states {
		i := slices.Index(set.Names(), state.Name())
		if i < 0 {
			continue
		}
		shared := set.slots()[i]
		asPublished := state.Valid() && state.Confirmed() <= set.confirmed(i)
		if asPublished || !shared.State.Valid() || k.obstacle(v, set, shared) != "" {
			names = append(names, state.Name())
		}
	}
	return names
}

// Restore gives a stopped server its shard's slots. Its pg_wal must have the WAL that they need. A slot that it can't decode
// for is restored as invalid, so that its consumer gets an error and does not make it anew. An alert then names it until it is dropped.
// It calls step as it gets on.
func (k *Keeper) Restore(read Records, step func()) error {
	v, set := k.replica.View(), k.Offer().Set
	// A name that clashes must still do so if this promotion fails.
	shared := without(set.Names(), k.clashing(v, set))
	if err := k.replica.Amend(func(s *Stored) { s.LocalSlots = append(without(s.LocalSlots, shared), shared...) }); err != nil {
		return err
	}
	held := k.stillHeld(v, set)
	var positions []wal.LSN
	for _, slot := range set.slots() {
		if slot.State.Valid() && k.obstacle(v, set, slot) == "" {
			positions = append(positions, slot.State.Restart())
		}
	}
	mappings, err := k.Mappings.remake(v, positions, read, step)
	if err != nil {
		return err
	}
	for i, slot := range set.slots() {
		if slices.Contains(held, slot.State.Name()) {
			continue
		}
		obstacle := cmp.Or(k.obstacle(v, set, slot), set.lacking(slot, mappings))
		if err := k.restoreSlot(v, slot, slot.State.Advanced(set.Confirmed[i]), obstacle); err != nil {
			return err
		}
	}
	return nil
}

// lacking says why the mapping files that the log has given are not enough for a slot, or returns "".
func (s *Set) lacking(slot sharedSlot, made remade) string {
	if !slot.State.Valid() {
		return ""
	} else if slot.State.Restart() < made.from {
		return "it needs WAL that is damaged in this replica's log, and of which its server has no sound copy"
	}
	for _, name := range s.mappings() {
		if server.MappingAt(name) >= slot.State.Restart() && made.files[name] == nil {
			return "this replica's log lacks " + filepath.Join(server.MappingsDir, name)
		}
	}
	return ""
}

// restoreSlot writes what a slot needs before the slot itself.
func (k *Keeper) restoreSlot(v View, slot sharedSlot, state server.SlotState, obstacle string) error {
	// Some consumers acknowledge one byte more than they have heard. Every record ends at a multiple of 8.
	if state.Confirmed()&^7 > v.End {
		obstacle = "its consumer has acknowledged changes that the log no longer has"
	}
	if obstacle != "" {
		k.logLoss(state, obstacle)
		return k.home.PutSlot(k.data, state.Invalidated())
	}
	if slot.SnapshotName != "" {
		if err := k.home.Put(filepath.Join(k.data, server.SnapshotsDir, slot.SnapshotName), slot.Snapshot); err != nil {
			return err
		}
	}
	return k.home.PutSlot(k.data, state.Needing(slot.xminNeeded(v)))
}

// xminNeeded returns the oldest transaction whose view of the catalog decoding can ask for, or 0 if that is not known.
//
// A new slot claims more: the view of the oldest transaction in any database, though a vacuum in its own may
// have removed that already. From version 16, a standby that replays such a vacuum invalidates the slot.
func (s sharedSlot) xminNeeded(v View) server.XID {
	if !s.State.Valid() {
		return 0
	}
	// Decoding builds a snapshot from this transaction on, unless it finds a saved one.
	next, err := v.Log.FirstUnbegun(s.State.Restart(), min(s.State.Confirmed(), v.End))
	if err != nil || next == 0 {
		return 0
	}
	if saved := server.SnapshotXmin(s.Snapshot); s.SnapshotName != "" && (saved == 0 || saved.Since(server.XID(next)) < 0) {
		return saved
	}
	return server.XID(next)
}

// Open puts a promoted server's slots in order, before any client can use them.
func (k *Keeper) Open(ctx context.Context) error {
	// Before version 16 a server would not notice if another primary had vacuumed the catalog
	// rows that a stranded slot needs, and so would decode with changes missing.
	row, err := k.session.Row(ctx, dropSlots+k.Stranded()+" and current_setting('server_version_num')::int < 160000")
	if err != nil {
		return err
	}
	if row[0] != "" {
		k.log.Warn("logical slots were dropped, since another primary may have removed what they need", "slots", row[0])
	}
	v, set := k.replica.View(), k.Offer().Set
	names := set.Names()
	var restored []server.SlotID
	for _, slot := range set.slots() {
		restored = append(restored, k.home.IdentifySlot(k.data, slot.State))
	}
	k.locked(func() { k.announced = restored })
	if !v.SlotsOwn && (len(v.LocalSlots) > 0 || k.holdsCatalog()) {
		if err := k.dropCopies(ctx, without(v.LocalSlots, names)); err != nil {
			return err
		}
	}
	// This takes hold of the catalog.
	_, _, err = k.read(ctx, false)
	return err
}
