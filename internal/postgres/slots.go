package postgres

import (
	"context"
	"fmt"
)

// strandedSlots is SQL for the logical slots that stayed on this server while another led.
func (l *ledger) strandedSlots() string {
	return fmt.Sprintf("pg_replication_slots where slot_type = 'logical' and restart_lsn <= '%s'", l.Followed)
}

// dropUnsafeSlots drops the stranded slots of a server that would not notice if
// another primary had vacuumed the catalog rows that they need, and so would
// decode with changes missing. From version 16, replay invalidates such a slot.
func (e *Engine) dropUnsafeSlots(ctx context.Context) error {
	row, err := e.session.Row(ctx, "select string_agg(slot_name, ', '), count(pg_drop_replication_slot(slot_name)) from "+
		e.look().strandedSlots()+" and current_setting('server_version_num')::int < 160000")
	if err == nil && row[0] != "" {
		e.opts.Log.Warn("logical slots were dropped, since another primary may have removed what they need", "slots", row[0])
	}
	return err
}
