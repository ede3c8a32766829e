package slots

import (
	"context"
	"slices"
	"strings"
	"time"

	"cellmend/internal/postgres/server"
)

const (
	tendEvery = 500 * time.Millisecond

	// dropSlots begins a statement that drops slots, and lists them.
	dropSlots = "select string_agg(slot_name, ', '), count(pg_drop_replication_slot(slot_name)) from "
)

// anyOf is SQL that is true of a slot with one of these names, which hold only letters, digits and underscores.
func anyOf(names []string) string { return "slot_name in ('" + strings.Join(names, "', '") + "')" }

// Take stores the set that a chunk has brought. It must succeed before that chunk is appended.
func (k *Keeper) Take(was Stored, set *Set) error {
	if set == nil && was.Slots == nil && !was.SlotsOwn {
		return nil
	}
	if err := set.check(); err != nil {
		return err
	}
	if set != nil && set.Body == nil {
		set = &Set{Sum: set.Sum, Body: was.Slots.bodyOf(set.Sum), Confirmed: set.Confirmed}
		if len(set.slots()) != len(set.Confirmed) {
			set = nil // this replica has missed the body, which will be offered again
		}
	}
	changed := !set.sameBody(was.Slots) || was.SlotsOwn
	if changed {
		local := was.LocalSlots
		if was.SlotsOwn {
			// Its term may have ended between the making of a slot and its publication.
			states, _, _ := k.home.LogicalSlots(k.data) // data that is being rebuilt will have none
			local = slices.Concat(local, without(namesOf(states), local))
		}
		if err := k.replica.Amend(func(s *Stored) { *s = Stored{Slots: set, LocalSlots: local} }); err != nil {
			return err
		}
	}
	if k.locked(func() { k.offer = Offer{Set: set} }); changed {
		k.Review()
		k.home.Lull.Stir(server.SlotsChanged)
	}
	return nil
}

// Run does the upkeep that every replica needs, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	rounds := k.home.Lull.Rounds(server.SlotFollowLoop, server.SlotsChanged)
	for settled := false; rounds.Rest(ctx, tendEvery, settled); {
		v := k.replica.View()
		if v.Log == nil {
			continue
		}
		set := k.Offer().Set
		settled = set == nil && len(v.LocalSlots) == 0
		if set != nil {
			k.Review()
			k.replica.Changed()
		}
		_ = k.dropOvertaken(ctx) // the probe judges a server that does not answer
	}
}

// dropOvertaken drops a former primary's copies of the shard's slots, once it follows another.
func (k *Keeper) dropOvertaken(ctx context.Context) error {
	overtaken := func() []string {
		if v := k.replica.View(); v.Standby && !v.SlotsOwn {
			return v.LocalSlots
		}
		return nil
	}
	if len(overtaken()) == 0 {
		return nil
	}
	// A promotion restores slots of the same names.
	return k.replica.UnlessChanging(func() error {
		names := overtaken()
		if len(names) == 0 {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		if err := k.dropCopies(ctx, names); err != nil {
			return err
		}
		return k.replica.Amend(func(s *Stored) { s.LocalSlots = nil })
	})
}

// dropCopies drops those copies of the shard's slots, and the hold on the catalog that went with them.
func (k *Keeper) dropCopies(ctx context.Context, names []string) error {
	_, err := k.session.Row(ctx, dropSlots+"pg_get_replication_slots() where "+anyOf(append([]string{server.CatalogSlot}, names...)))
	return err
}

// Stranded is SQL for the logical slots that stayed on this server while another led, and that the shard never
// carried: a standby's own, or those of a primary that had not published them.
func (k *Keeper) Stranded() string {
	v := k.replica.View()
	return "pg_replication_slots where slot_type = 'logical' and restart_lsn <= '" + v.Followed.String() + "' and not " + anyOf(v.LocalSlots)
}
