package postgres

import (
	"context"
	"fmt"

	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

// dropSlots begins a statement that drops slots, and lists them.
const dropSlots = "select string_agg(slot_name, ', '), count(pg_drop_replication_slot(slot_name)) from "

// strandedSlots is SQL for the logical slots that stayed on this server while another led.
func (l *ledger) strandedSlots() string {
	return fmt.Sprintf("pg_replication_slots where slot_type = 'logical' and restart_lsn <= '%s'", l.Followed)
}

// dropUnsafeSlots drops the stranded slots of a server that would not notice if
// another primary had vacuumed the catalog rows that they need, and so would
// decode with changes missing. From version 16, replay invalidates such a slot.
func (e *Engine) dropUnsafeSlots(ctx context.Context) error {
	row, err := e.session.Row(ctx, dropSlots+e.look().strandedSlots()+" and current_setting('server_version_num')::int < 160000")
	if err == nil && row[0] != "" {
		e.opts.Log.Warn("logical slots were dropped, since another primary may have removed what they need", "slots", row[0])
	}
	return err
}

// keepDroppingSlots drops each idle stranded slot on a standby once it holds more WAL than the disk has
// room left. No subscriber comes back to it there, so nothing else would stop it from filling the disk.
func (e *Engine) keepDroppingSlots(ctx context.Context) {
	for sched.Rest(ctx, auditEvery) {
		var book *ledger
		var standby bool
		e.get(func() { book, standby = e.ledger, e.server.up && !e.server.promoted })
		free, err := e.opts.FreeSpace(e.home.Name())
		if err != nil || !standby || book == nil || book.Followed == 0 {
			continue
		}
		row, err := e.session.Row(ctx, fmt.Sprintf(server.Briefly+dropSlots+"%s and not active and pg_last_wal_replay_lsn() - restart_lsn > %d", book.strandedSlots(), free))
		if err == nil && row[0] != "" { // the probe judges a server that does not answer
			e.opts.Log.Warn("logical slots that did not follow the primary were dropped, since they were filling the disk", "slots", row[0])
		}
	}
}
