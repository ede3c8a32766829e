package slots

import (
	"context"
	"slices"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

const (
	// publishEvery bounds how old the slots' positions are in a chunk, and so how much a consumer may get twice.
	publishEvery = 100 * time.Millisecond
	// offerEvery is how often chunks repeat the set's body.
	offerEvery = 2 * time.Second

	// announceQuery makes a chunk flow from an idle primary.
	announceQuery = `set transaction read write; select pg_logical_emit_message(true, 'cellmend', 'slots')`
)

// Offer is the set that goes with a replica's log.
type Offer struct {
	Set *Set
	// at is where a primary's log ended when it last offered the body. It is 0 on any other replica.
	at wal.LSN
}

// After returns the set as a chunk that begins at from must give it. A follower that is past the last offer has the body.
func (o Offer) After(from wal.LSN) *Set {
	if o.Set != nil && o.at != 0 && from > o.at {
		return &Set{Sum: o.Set.Sum, Confirmed: o.Set.Confirmed}
	}
	return o.Set
}

// KeepPublishing runs for as long as the server is a primary's.
func (k *Keeper) KeepPublishing(ctx context.Context) {
	defer k.locked(func() { k.offer.at = 0 })
	rounds := k.home.Lull.Rounds(server.SlotPublishLoop, server.SlotsChanged)
	for reported := ""; ctx.Err() == nil; {
		err := k.Publish(ctx)
		if err != nil && ctx.Err() == nil && err.Error() != reported {
			reported = err.Error()
			k.log.Warn("the logical slots can't be passed on to the standbys", "error", err)
		}
		rounds.Rest(ctx, publishEvery, err == nil && k.hasNone())
	}
}

// hasNone reports whether there is no logical slot, nor any trace of one. No event tells that a consumer has advanced.
func (k *Keeper) hasNone() bool {
	if k.Offer().Set != nil || len(k.lastAnnounced()) > 0 || k.holdsCatalog() {
		return false
	}
	states, unfinished, err := k.home.LogicalSlots(k.data)
	return err == nil && len(states) == 0 && !unfinished
}

// Greet is told that a follower has started. The slots are announced again, or an idle shard's follower might never hear of them.
func (k *Keeper) Greet() { k.locked(func() { k.greeted = true }) }

// Cover puts a record in a primary's log that carries each slot that has been made, dropped or turned to two phases, so that
// whoever then waits for a write quorum waits for those too.
func (k *Keeper) Cover(ctx context.Context) error {
	if err := ctx.Err(); err != nil || !k.replica.View().Leading {
		return err
	}
	announced := k.lastAnnounced()
	present, err := k.present()
	if err != nil || slices.Equal(present, announced) {
		return err
	}
	return k.Publish(ctx)
}

func (k *Keeper) lastAnnounced() (slots []server.SlotID) {
	k.locked(func() { slots = k.announced })
	return slots
}

// present identifies the server's lasting logical slots.
func (k *Keeper) present() ([]server.SlotID, error) {
	states, _, err := k.home.LogicalSlots(k.data)
	return k.identify(states), err
}

func (k *Keeper) identify(states []server.SlotState) (slots []server.SlotID) {
	for _, state := range states {
		slots = append(slots, k.home.IdentifySlot(k.data, state))
	}
	return slots
}

// Exclude waits for its turn to publish, and keeps that until release is called.
func (k *Keeper) Exclude(ctx context.Context) (release func(), err error) {
	select {
	case k.publishing <- struct{}{}:
		return func() { <-k.publishing }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Publish brings the set up to date with the server's slots.
func (k *Keeper) Publish(ctx context.Context) error {
	release, err := k.Exclude(ctx)
	if err != nil {
		return err
	}
	defer release()
	was, announced := k.replica.View().Stored, k.lastAnnounced()
	// A slot that is made after this is announced the next time.
	present, err := k.present()
	if err != nil {
		return err
	}
	set, reading, err := k.read(ctx, was.Slots != nil || len(announced) > 0 || k.holdsCatalog())
	if err != nil || reading == nil && was.SlotsOwn {
		return err
	}
	if reading == nil {
		// From here on, a slot that is left unpublished is one that no client has heard of.
		return k.replica.Amend(func(s *Stored) { s.SlotsOwn, s.LocalSlots = true, nil })
	}
	set = k.drops.keep(set, k.Offer().Set)
	changed := !set.sameBody(was.Slots) || !was.SlotsOwn
	if changed {
		if err := k.store(ctx, set, was.Slots); err != nil {
			return err
		}
	}
	greeted := k.makeOffer(set, changed)
	if carried := set.identify(present, announced); greeted || !slices.Equal(announced, carried) {
		if err := k.announce(ctx, carried, greeted); err != nil {
			return err
		}
	}
	if xmin := set.oldestXmin(); xmin == 0 || !reading.lacks(xmin) {
		if err := k.holdCatalog(ctx, reading, xmin); err != nil {
			k.log.Debug("the hold on the catalog could not be moved, and will be tried again", "error", err)
		}
	}
	return nil
}

// store keeps a new body, once the WAL that it speaks of has a write quorum.
func (k *Keeper) store(ctx context.Context, set, earlier *Set) error {
	// A mapping file is written before its WAL, which nothing hurries to the disk.
	newMappings := len(without(set.mappings(), earlier.mappings())) > 0
	if err := k.replica.AwaitQuorum(ctx, newMappings); err != nil {
		return err
	}
	return k.replica.Amend(func(s *Stored) { *s = Stored{Slots: set, SlotsOwn: true, LocalSlots: set.Names()} })
}

// makeOffer has chunks carry a set from now on, and reports whether a follower has started that may lack it.
func (k *Keeper) makeOffer(set *Set, changed bool) (greeted bool) {
	// No follower may get past the offer's position before the offer is made, or it would never be sent the body.
	k.replica.AtLogEnd(func(end wal.LSN) {
		k.mu.Lock()
		defer k.mu.Unlock()
		greeted, k.greeted, k.offer.Set = k.greeted && set != nil, false, set
		if changed || greeted || k.offer.at == 0 || time.Since(k.offered) > offerEvery {
			k.offer.at, k.offered = end, time.Now()
		}
	})
	return greeted
}

// announce writes a record, so that a chunk carries the offer.
func (k *Keeper) announce(ctx context.Context, carried []server.SlotID, greeted bool) error {
	if _, err := server.WriteRecord(ctx, k.row, announceQuery); err != nil {
		k.locked(func() { k.greeted = k.greeted || greeted })
		return err
	}
	k.locked(func() { k.announced = carried })
	k.Review()
	k.replica.Changed()
	return nil
}
