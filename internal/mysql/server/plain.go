package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"cellmend/internal/password"
)

// These methods are for a server that runs on data on its way into a shard, or out of one, and that has no clients.

// Obstacles says what the data has that a shard could not keep.
func (s *Session) Obstacles(ctx context.Context) (obstacles []string, err error) {
	const tables = `select concat(table_schema, '.', table_name) from information_schema.tables where table_type = 'BASE TABLE'
		and table_schema not in ('mysql', 'sys', 'performance_schema') and `
	for _, check := range [][2]string{
		{"these tables are not InnoDB's, so convert them: ", tables + "engine <> 'InnoDB'"},
		{"these tables have no primary key, so add one, or give --set sql_require_primary_key=0: ",
			tables + `@@sql_require_primary_key and (table_schema, table_name) not in (
				select table_schema, table_name from information_schema.statistics where index_name = 'PRIMARY')`},
		{ownDocumentIDsAdvice, tablesWithOwnDocumentIDs},
		{"these files are outside the data directory, so move them into it: ",
			"select file_name from information_schema.files where engine = 'InnoDB' and file_name not like './%' and file_name like '%/%'"},
		{"the event scheduler would be off, so schedule these events outside the database, and disable them: ", enabledEvents()},
	} {
		names, err := s.column(ctx, check[1]+" order by 1")
		if err != nil {
			return nil, err
		}
		if len(names) > 0 {
			obstacles = append(obstacles, check[0]+Some(names))
		}
	}
	programs, err := s.unsafePrograms(ctx)
	if err != nil {
		return nil, err
	}
	if len(programs) > 0 {
		obstacles = append(obstacles, "these stored programs set sql_log_bin or a global variable, which no follower would see, so change them: "+Some(programs))
	}
	// A prepared transaction brings its GTID back at each start, and no log has that.
	prepared, err := s.Prepared(ctx)
	if len(prepared) > 0 {
		obstacles = append(obstacles, fmt.Sprintf("it has prepared XA transactions, so start a plain server on it, "+
			"and commit or roll back the %d that XA RECOVER lists", len(prepared)))
	}
	return obstacles, err
}

// UnfitAccounts adds to UnsafeAccounts those whose limits would not hold, since the server takes every client for a local one with no TLS.
func (s *Session) UnfitAccounts(ctx context.Context) ([]string, error) {
	unsafe, err := s.UnsafeAccounts(ctx)
	if err != nil {
		return nil, err
	}
	limited, err := s.column(ctx, `select concat(quote(user), '@', quote(host)) from mysql.user
		where account_locked = 'N' and user <> ? and (host <> '%' or ssl_type <> '' or plugin = 'auth_socket')`, GuardUser)
	return slices.Compact(slices.Sorted(slices.Values(append(unsafe, limited...)))), err
}

// WasInShard reports whether the data has an administrator as a shard makes one.
func (s *Session) WasInShard(ctx context.Context) bool {
	found, _ := s.column(ctx, "select 1 from mysql.user where user = ? and user_attributes ->> '$.Restrictions[0].Database' = 'mysql'", AdminUser)
	return len(found) > 0
}

// Keep has every server that is started on the data, or on a copy of it, take a zone and some settings.
func (p *Process) Keep(ctx context.Context, zone string, settings []string) error {
	attributes, _ := json.Marshal(map[string]any{ZoneVariable: zone, "settings": settings}) // Any strings can be.
	if _, err := p.db.ExecContext(ctx, "alter user "+guardAccount+" attribute ?", string(attributes)); err != nil {
		return err
	}
	return storeKept(p.opts.Data, settings)
}

// Persist has a plain server on the data take this one's zone, its reading of grants, and its values of some variables.
// It returns those of them that only an option can set.
func (p *Process) Persist(ctx context.Context, names []string) (left []string, _ error) {
	// The file may be that of the server from which the data was once adopted.
	if err := errors.Join(storeKept(p.opts.Data, nil), os.RemoveAll(filepath.Join(p.opts.Data, PersistedFile))); err != nil {
		return nil, err
	}
	for _, name := range append(names, ZoneVariable, "partial_revokes", "automatic_sp_privileges") {
		if err := p.Exec(ctx, fmt.Sprintf("set persist_only %[1]s = @@global.%[1]s", name)); Refusal(err) != 0 {
			left = append(left, name)
		} else if err != nil {
			return nil, err
		}
	}
	return left, nil
}

// BeginShard gives the data a redo log, locks some accounts, makes the administrator's if there is none,
// and forgets the GTIDs, which no log has.
func (s *Session) BeginShard(ctx context.Context, locked []string, hash password.SHA2) error {
	statements := []string{"set global read_only = 0", "alter instance enable innodb redo_log"}
	for _, account := range locked {
		statements = append(statements, "alter user "+account+" account lock")
	}
	admins, err := s.column(ctx, "select 1 from mysql.user where user = ?", AdminUser)
	if err != nil {
		return err
	}
	if len(admins) == 0 {
		statements = slices.AppendSeq(statements, strings.Lines(adminStatements(hash)))
	}
	if err := s.Exec(ctx, append(statements, "reset binary logs and gtids")...); err != nil {
		return err
	}
	return s.weakenDefiners(ctx)
}

// LeaveShard gives the data a root@localhost in place of the guard's account. One that it had is unlocked, and a new one has the
// administrator's password. The Session can open no connection afterwards.
func (s *Session) LeaveShard(ctx context.Context) error {
	hashes, err := s.column(ctx, `select concat(plugin, ' as x''', hex(authentication_string), '''') from mysql.user
		where (user, host) in (('root', 'localhost'), (?, '%')) order by user = 'root' desc`, AdminUser)
	if err != nil {
		return err
	}
	statements := []string{"stop replica", "reset replica all", "set global read_only = 0"}
	if len(hashes) > 0 {
		statements = append(statements, "create user if not exists root@localhost identified with "+hashes[0],
			"alter user root@localhost account unlock", "grant all on *.* to root@localhost with grant option")
	}
	return s.Exec(ctx, append(statements, "drop user "+GuardUser+"@localhost")...)
}

// ShutDown ends the server in good order. That would commit whatever waits for a write quorum, so it is never done to a primary's.
func (p *Process) ShutDown(ctx context.Context) error {
	if err := p.process.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	select {
	case <-p.exited:
	case <-ctx.Done():
		return ctx.Err()
	}
	if errors.Is(p.ended, errShutDown) {
		return nil
	}
	return p.ended
}
