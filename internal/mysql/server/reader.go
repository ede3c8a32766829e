package server

import "context"

// Reader is what a client that asks for the binlog expects of it.
type Reader struct {
	// SourceID is the server's id. A replica drops events that have its own id, and has checked only that this one differs.
	SourceID uint32
	// SemiSync says that it has announced itself as a semi-synchronous replica.
	SemiSync bool
	// Unsummed says that it expects no checksum on an event until a format event has announced them.
	Unsummed bool
}

// Reader describes one of the server's sessions.
func (s *Session) Reader(ctx context.Context, id uint32) (r Reader, err error) {
	err = s.db.QueryRowContext(ctx, `select @@server_id, 
			bit_or(variable_name in ('rpl_semi_sync_replica', 'rpl_semi_sync_slave') and variable_value <> '0'),
			bit_or(variable_name in ('source_binlog_checksum', 'master_binlog_checksum') and variable_value in ('NONE', 'none'))
		from performance_schema.user_variables_by_thread join performance_schema.threads using (thread_id)
		where processlist_id = ?`,
		id).Scan(&r.SourceID, &r.SemiSync, &r.Unsummed)
	return r, err
}
