package server

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"cellmend/internal/mysql/binlog"
)

// Channel is how a server replicates. It is zero if the server has no source.
type Channel struct {
	// Source is the address that it fetches from, or several with spaces between.
	Source             string
	Fetching, Applying bool
	// Failure is the error on which its applier has stopped.
	Failure string
}

// Channel asks the server.
func (s *Session) Channel(ctx context.Context) (c Channel, err error) {
	renewing := s.renewing.since()
	names, channels, err := Table(ctx, s.db, "show replica status")
	for _, row := range channels {
		field := func(name string) string { return row[slices.Index(names, name)] }
		c.Source = strings.TrimSpace(c.Source + " " + net.JoinHostPort(field("Source_Host"), field("Source_Port")))
		c.Fetching, c.Applying = field("Replica_IO_Running") != "No", field("Replica_SQL_Running") != "No"
		if !c.Applying && field("Channel_Name") == "" && field("Last_SQL_Errno") != "0" {
			c.Failure = fmt.Sprintf("error %s: %s", field("Last_SQL_Errno"), field("Last_SQL_Error"))
		}
		c.Applying = c.Applying || c.Failure == "" && renewing()
	}
	return c, err
}

// Unfollow leaves the server with no source, and no relay log.
func (s *Session) Unfollow(ctx context.Context) error {
	return s.Exec(ctx, "stop replica", "reset replica all")
}

// Follow has a server with no source fetch from one, and apply.
func (s *Session) Follow(ctx context.Context, addr, password string) error {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return err
	}
	s.changed.Store(false)
	// A source that sends no heartbeat costs an idle server nothing. Its connection ends only with one of the two processes.
	return s.Exec(ctx, "set global replica_net_timeout = 2000000",
		fmt.Sprintf(`change replication source to source_host = '%s', source_port = %s, source_user = '%s', source_password = '%s',
			source_ssl = 0, source_auto_position = 1, source_heartbeat_period = 0, source_connect_retry = 1,
			require_row_format = 1, gtid_only = 1`, host, port, GuardUser, password), "start replica")
}

// Resume starts whichever of fetching and applying has been stopped.
func (s *Session) Resume(ctx context.Context) error { return s.Exec(ctx, "start replica") }

// The columns of SHOW PROCESSLIST.
const threadID, threadUser, threadState = 0, 1, 6

const systemUser = "system user"

// ApplierBusy reports whether the applier is in the midst of a transaction. That may be a long statement, or may wait for a reader's lock.
func (s *Session) ApplierBusy(ctx context.Context) (bool, error) {
	_, threads, err := Table(ctx, s.db, "show processlist")
	idle := []string{"Waiting for source", "Connecting to source", "Replica has read all", "Waiting for an event from"}
	return slices.ContainsFunc(threads, func(thread []string) bool {
		waits := slices.ContainsFunc(idle, func(state string) bool { return strings.HasPrefix(thread[threadState], state) })
		return thread[threadUser] == systemUser && !waits
	}), err
}

// RelayLogLoops reports whether the list of relay logs names one twice. The server gives a deleted file's name to the next,
// and its applier then reads that one over and over, with no error.
func (p *Process) RelayLogLoops() bool {
	index, _ := os.ReadFile(filepath.Join(p.opts.Run, "relay.index")) // A server with no source has none.
	names := slices.Collect(strings.Lines(string(index)))
	return len(slices.Compact(slices.Sorted(slices.Values(names)))) < len(names)
}

// Sessions returns the ids of the server's.
func (s *Session) Sessions(ctx context.Context) (ids []uint32, err error) {
	threads, err := s.column(ctx, "show processlist")
	for _, thread := range threads {
		id, _ := strconv.ParseUint(thread, 10, 32) // It is a number.
		ids = append(ids, uint32(id))
	}
	return ids, err
}

// EndClients kills the threads of clients. One that has lost its connection runs on until its statement ends, and keeps its locks.
func (s *Session) EndClients(ctx context.Context) error {
	_, threads, err := Table(ctx, s.db, "show processlist")
	for _, thread := range threads {
		if slices.Contains([]string{systemUser, GuardUser, "unauthenticated user"}, thread[threadUser]) {
			continue
		}
		if err := s.Exec(ctx, "kill "+thread[threadID]); err != nil && Refusal(err) != noSuchID {
			return err
		}
	}
	return err
}

// CountAsExecuted has the server take some transactions as committed.
func (s *Session) CountAsExecuted(ctx context.Context, gtids []binlog.GTID) error {
	if len(gtids) == 0 {
		return nil
	}
	return s.Exec(ctx, "set global gtid_purged = '+"+listOf(gtids)+"'")
}

func listOf(gtids []binlog.GTID) string {
	texts := make([]string, len(gtids))
	for i, gtid := range gtids {
		texts[i] = gtid.String()
	}
	return strings.Join(texts, ",")
}

// Forget has a server with no source take some transactions as not committed. If it fails, the server may have forgotten all.
func (s *Session) Forget(ctx context.Context, gtids []binlog.GTID) error {
	rest, err := s.row(ctx, "select gtid_subtract(@@global.gtid_executed, '"+listOf(gtids)+"')")
	if err == nil {
		err = s.SyncEngine(ctx)
	}
	if err == nil {
		err = s.Exec(ctx, "reset binary logs and gtids", "set global gtid_purged = '"+rest[0]+"'")
	}
	if err != nil {
		return err
	}
	return s.Flush(ctx)
}

// Prepared returns the XA transactions that wait for their outcome.
// No session or applier may be ending or preparing one meanwhile. MySQL could then free that session's memory, and crash.
func (s *Session) Prepared(ctx context.Context) (xids []binlog.XID, err error) {
	_, rows, err := Table(ctx, s.db, "xa recover")
	for _, row := range rows {
		length, _ := strconv.Atoi(row[1]) // It is a number.
		xids = append(xids, binlog.NewXID(row[3][:length], row[3][length:], row[0]))
	}
	return xids, err
}

// BinlogEnd is where the server's next transaction will begin.
func (s *Session) BinlogEnd(ctx context.Context) (binlog.Position, error) {
	row, err := s.row(ctx, "show binary log status")
	if err != nil {
		return binlog.Position{}, err
	}
	offset, err := strconv.ParseUint(row[1], 10, 64)
	return binlog.Position{File: row[0], Offset: offset}, err
}

// Flush puts on disk, within InnoDB, every transaction that was committed before the call, and its GTID.
// InnoDB does not record the GTIDs of some statements by itself. The end of a binlog file writes them all to a table.
func (s *Session) Flush(ctx context.Context) error {
	if err := s.Exec(ctx, "flush local binary logs"); err != nil {
		return err
	}
	return s.SyncEngine(ctx)
}

// SyncEngine puts on disk, within InnoDB, every transaction that was committed before the call.
func (s *Session) SyncEngine(ctx context.Context) error {
	return s.Exec(ctx, "flush local engine logs")
}

// PurgeBinlogs deletes those before a file.
func (s *Session) PurgeBinlogs(ctx context.Context, kept string) error {
	return s.Exec(ctx, "purge binary logs to '"+kept+"'")
}
