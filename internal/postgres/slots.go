package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

// dropSlots begins a statement that drops slots, and lists them.
const dropSlots = "select string_agg(slot_name, ', '), count(pg_drop_replication_slot(slot_name)) from "

// anyOf is SQL that is true of a slot with one of these names, which hold only letters, digits and underscores.
func anyOf(names []string) string { return "slot_name in ('" + strings.Join(names, "', '") + "')" }

// strandedSlots is SQL for the logical slots that stayed on this server while another led, and that the shard never
// carried: a standby's own, or those of a primary that had not published them.
func (l *ledger) strandedSlots() string {
	return fmt.Sprintf("pg_replication_slots where slot_type = 'logical' and restart_lsn <= '%s' and not %s", l.Followed, anyOf(l.LocalSlots))
}

// openSlots puts a promoted server's slots in order, before any client can use them.
func (e *Engine) openSlots(ctx context.Context) error {
	v := e.look()
	// Before version 16 a server would not notice if another primary had vacuumed the catalog
	// rows that a stranded slot needs, and so would decode with changes missing.
	row, err := e.session.Row(ctx, dropSlots+v.strandedSlots()+" and current_setting('server_version_num')::int < 160000")
	if err != nil {
		return err
	}
	if row[0] != "" {
		e.opts.Log.Warn("logical slots were dropped, since another primary may have removed what they need", "slots", row[0])
	}
	planted := e.identifySlots(v.slots.set.names())
	e.get(func() { e.slots.announced = planted })
	if !v.SlotsOwn && (len(v.LocalSlots) > 0 || e.holdsCatalog()) {
		if err := e.dropOldSlots(ctx, without(v.LocalSlots, v.slots.set.names())); err != nil {
			return err
		}
	}
	// This takes hold of the catalog.
	_, _, err = e.readSlots(ctx, false)
	return err
}

// dropOldSlots drops those copies of the shard's slots, and the hold on the catalog that went with them.
func (e *Engine) dropOldSlots(ctx context.Context, names []string) error {
	_, err := e.session.Row(ctx, dropSlots+"pg_get_replication_slots() where "+anyOf(append([]string{server.CatalogSlot}, names...)))
	return err
}

// keepSlots does a follower's upkeep of slots.
func (e *Engine) keepSlots(ctx context.Context) {
	for sched.Rest(ctx, upkeepEvery) {
		v := e.look()
		if v.ledger == nil {
			continue
		}
		if err := e.tendMappings(v.slots.set); err != nil {
			e.opts.Log.Debug("the files that logical slots need could not be kept", "error", err)
		}
		if v.slots.set != nil {
			e.listSlots()
			e.announce(func() {})
		}
		// The probe judges a server that does not answer.
		_ = errors.Join(e.dropOvertakenSlots(ctx), e.dropFillingSlots(ctx))
	}
}

// runsAsStandby returns the ledger if the server answers and is in recovery.
func (e *Engine) runsAsStandby() (book *ledger) {
	e.get(func() {
		if e.server.up && !e.server.promoted && !e.leading {
			book = e.ledger
		}
	})
	return book
}

// dropOvertakenSlots drops a former primary's copies of the shard's slots, once it follows another.
func (e *Engine) dropOvertakenSlots(ctx context.Context) error {
	overtaken := func() bool {
		book := e.runsAsStandby()
		return book != nil && !book.SlotsOwn && len(book.LocalSlots) > 0
	}
	// A promotion plants slots of the same names.
	if !overtaken() || !e.changing.TryLock() {
		return nil
	}
	defer e.changing.Unlock()
	if !overtaken() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := e.dropOldSlots(ctx, e.look().LocalSlots); err != nil {
		return err
	}
	return e.amend(func(l *ledger) { l.LocalSlots = nil })
}

// dropFillingSlots drops each idle stranded slot on a standby once it holds more WAL than the disk has
// room left. No subscriber comes back to it there, so nothing else would stop it from filling the disk.
func (e *Engine) dropFillingSlots(ctx context.Context) error {
	book := e.runsAsStandby()
	if book == nil || book.Followed == 0 {
		return nil
	}
	if states, _, err := e.home.LogicalSlots(currentData); len(states) == 0 {
		return err
	}
	free, err := e.opts.FreeSpace(e.home.Name())
	if err != nil {
		return err
	}
	row, err := e.session.Row(ctx, fmt.Sprintf(server.Briefly+dropSlots+"%s and not active and pg_last_wal_replay_lsn() - restart_lsn > %d", book.strandedSlots(), free))
	if err == nil && row[0] != "" {
		e.opts.Log.Warn("logical slots that did not follow the primary were dropped, since they were filling the disk", "slots", row[0])
	}
	return err
}
