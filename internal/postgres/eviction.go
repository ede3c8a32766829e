package postgres

import (
	"context"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/supervisor"
)

// evictQuery counts the readers that it cancels, or ends if they are between two statements. It heeds an operator's own limit on replay's wait.
//
// The function pg_blocking_pids knows nothing of replay. Nor does a server say whose snapshot or pin its replay waits for, and it may sleep
// for a second after that has gone. So every transaction that is over a second old counts.
// One that began since replay stopped has a snapshot as old as the culprit's, and would be next.
const evictQuery = server.Briefly + `select count(case when reader.state = 'active' then pg_cancel_backend(reader.pid) else pg_terminate_backend(reader.pid) end)
	from pg_stat_get_activity(null) replay, pg_stat_get_activity(null) reader
	where replay.backend_type = 'startup' and reader.backend_type = 'client backend' and reader.usesysid <> session_user::text::regrole
		and reader.xact_start < clock_timestamp() - interval '1 s'
		and case when replay.wait_event_type = 'Lock' then reader.pid in (select held.pid from pg_lock_status() held
				join pg_lock_status() wanted using (database, relation) where held.granted and not wanted.granted and wanted.pid = replay.pid)
			else (replay.wait_event_type ~ '^Buffer' or replay.wait_event = 'RecoveryConflictSnapshot') and reader.backend_xmin is not null end
		and (select source = 'default' from pg_show_all_settings() where name = 'max_standby_streaming_delay')`

// evicter is the engine.ReaderEvicter.
type evicter struct{ e *Engine }

// EvictReaders implements engine.ReaderEvicter.
func (v evicter) EvictReaders() {
	e := v.e
	_ = e.outside(func() error { // the guard asks again for as long as replay waits
		ctx, cancel := context.WithTimeout(e.life, supervisor.ProbeTimeout)
		defer cancel()
		row, err := e.session.Row(ctx, evictQuery)
		if err == nil && row[0] != "0" {
			e.opts.Log.Warn("long transactions were cancelled, since they held up replay and no other standby is current", "transactions", row[0])
		}
		return err
	})
}
