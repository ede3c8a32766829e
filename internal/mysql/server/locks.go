package server

import (
	"context"
	"slices"
	"strings"
)

// AwaitsLock reports whether an applier waits for a lock on a definition or a row.
func (s *Session) AwaitsLock(ctx context.Context) (bool, error) {
	forRows, err := s.column(ctx, "select trx_mysql_thread_id from information_schema.innodb_trx where trx_state = 'LOCK WAIT'")
	if err != nil {
		return false, err
	}
	_, threads, err := Table(ctx, s.db, "show processlist")
	return slices.ContainsFunc(threads, func(thread []string) bool {
		return thread[threadUser] == systemUser && (strings.HasSuffix(thread[threadState], "metadata lock") || slices.Contains(forRows, thread[threadID]))
	}), err
}

// AwaitsBranch reports whether the applier waits for a lock of a prepared XA transaction. Such a transaction has no session.
func (s *Session) AwaitsBranch(ctx context.Context) (waits bool, err error) {
	const appliers = "(select thread_id from performance_schema.threads where name in ('thread/sql/replica_worker', 'thread/sql/replica_sql'))"
	err = s.db.QueryRowContext(ctx, `select exists (select 1 from performance_schema.data_lock_waits
			join information_schema.innodb_trx on trx_id = blocking_engine_transaction_id
			where trx_mysql_thread_id = 0 and requesting_thread_id in `+appliers+`)
		or exists (select 1 from performance_schema.metadata_locks left join performance_schema.threads on thread_id = owner_thread_id
			where object_type = 'TABLE' group by object_schema, object_name
			having bit_or(lock_status = 'PENDING' and owner_thread_id in `+appliers+`)
				and not bit_or(lock_status = 'GRANTED' and name <=> 'thread/sql/one_connection'))`).Scan(&waits)
	if err != nil || !waits {
		return false, err
	}
	// This is safe only now that the applier is known to stand still.
	prepared, err := s.Prepared(ctx)
	return len(prepared) > 0, err
}
