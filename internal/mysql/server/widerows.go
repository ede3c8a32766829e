package server

import (
	"context"
	"fmt"
)

// maxRowBytes leaves room for an event's own fields within the 1 GiB beyond which no server sends or applies one.
const maxRowBytes = 1<<30 - 1<<20

// LimitRows has a primary end any client's session that changes a row too long for the binlog, before that can commit.
//
// MySQL has no such limit, and max_binlog_cache_size lets one long write through. But it packs each row's images into a buffer of
// their own, and can end a session whose counted memory passes a limit. So that buffer is counted, and nothing else is.
// If the operator has declared a limit on memory, that stays as it is, and the buffer counts towards it.
func (s *Session) LimitRows(ctx context.Context) error {
	const flagged = "update performance_schema.setup_instruments set flags = "
	declared, err := s.row(ctx, "select @@global.connection_memory_limit < ~0 or @@global.global_connection_memory_tracking")
	if err != nil {
		return err
	}
	count := flagged + "'controlled', enabled = 'YES' where name = 'memory/sql/Row_data_memory::memory'"
	if declared[0] == "1" {
		return s.Exec(ctx, count)
	}
	return s.Exec(ctx, flagged+"'' where flags = 'controlled'", count, fmt.Sprint("set global connection_memory_limit = ", maxRowBytes))
}
