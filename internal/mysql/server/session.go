package server

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-sql-driver/mysql"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/stream"
)

// GuardConnections is how many of a server's connections are kept from its clients.
const GuardConnections = 8

// connectionsApart are those of the dump, of three Catalogs, of a Writer and of the comparison of tables.
const connectionsApart = 6

// Session is the guard's pool of connections to one run of a server. Nothing that it does reaches the binlog.
type Session struct {
	db     *sql.DB
	config *mysql.Config
	// run is the run directory. The socket is reached through it, since the whole path may be too long.
	run *os.File
	// kept are the settings of its data that it was started with, if this is its Process's.
	kept []string
	// lenient and renewing are the guard's own doings to the applier, which a probe must not take for faults.
	lenient, renewing spell
	// changed says that a variable has been set since the applier started.
	changed atomic.Bool
}

// Connect returns a Session with the server that has a run directory. It connects when it is first used.
func Connect(run string) (*Session, error) {
	client, err := os.ReadFile(filepath.Join(run, clientFile))
	if err != nil {
		return nil, err
	}
	s := &Session{config: mysql.NewConfig()}
	c := s.config
	if _, err := fmt.Sscanf(string(client), clientHead, &c.Passwd); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(run, clientFile), err)
	}
	c.User, c.Net, c.InterpolateParams, c.Logger = GuardUser, "unix", true, new(mysql.NopLogger)
	c.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return s.Dial(ctx) }
	c.Params = map[string]string{
		"sql_log_bin": "0", "autocommit": "1", "sql_mode": "''", "max_execution_time": "0", "wait_timeout": "31536000",
		"lock_wait_timeout": "31536000", "sql_select_limit": "18446744073709551615", "sql_big_selects": "1",
		// A table keeps these from whoever opens it, and an applier has MySQL's defaults whatever is declared.
		"lc_time_names": "en_US", "max_points_in_geometry": "65536",
	}
	connector, err := mysql.NewConnector(c)
	if err != nil {
		return nil, err
	}
	if s.run, err = os.Open(run); err != nil {
		return nil, err
	}
	s.db = sql.OpenDB(connector)
	s.db.SetMaxIdleConns(GuardConnections - connectionsApart)
	return s, nil
}

// apart returns a pool of one more connection, with some variables of its own.
func (s *Session) apart(variables map[string]string) (*sql.DB, error) {
	config := s.config.Clone()
	maps.Copy(config.Params, variables)
	connector, err := mysql.NewConnector(config)
	if err != nil {
		return nil, err
	}
	db := sql.OpenDB(connector)
	db.SetMaxOpenConns(1)
	return db, nil
}

// Occasional returns a pool of one more connection, with some variables of its own. That lasts only for a moment, since an old session
// would lack the settings that have been declared since.
func (s *Session) Occasional(variables map[string]string) (*sql.DB, error) {
	db, err := s.apart(variables)
	if err == nil {
		db.SetConnMaxLifetime(time.Second)
	}
	return db, err
}

// Close ends its connections.
func (s *Session) Close() { _, _ = s.db.Close(), s.run.Close() }

// Dial opens a connection to the server, on which nobody has logged in.
func (s *Session) Dial(ctx context.Context) (conn net.Conn, err error) {
	err = s.atSocket(socketFile, func(path string) error {
		conn, err = new(net.Dialer).DialContext(ctx, "unix", path)
		return err
	})
	return conn, err
}

// atSocket calls use with a short path to a socket of the run directory, which holds only during that call.
func (s *Session) atSocket(name string, use func(path string) error) error {
	dir, err := s.run.SyscallConn()
	if err != nil {
		return err
	}
	closed := dir.Control(func(fd uintptr) { err = use(fmt.Sprintf("/proc/self/fd/%d/%s", fd, name)) })
	return errors.Join(closed, err)
}

// Exec runs statements in turn, until one fails.
func (s *Session) Exec(ctx context.Context, statements ...string) error {
	for _, statement := range statements {
		if _, err := s.db.ExecContext(ctx, statement); err != nil {
			// The rest of it may have a password.
			return fmt.Errorf("%.28s: %w", statement, err)
		}
	}
	return nil
}

// Querier is a pool of connections, or a transaction.
type Querier interface {
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
}

// Table returns a query's rows as text, in which NULL is empty.
func Table(ctx context.Context, db Querier, query string, args ...any) (names []string, table [][]string, err error) {
	rows, err := db.QueryContext(ctx, query, args...)
	if err != nil {
		return nil, nil, err
	}
	defer rows.Close()
	if names, err = rows.Columns(); err != nil {
		return nil, nil, err
	}
	cells, targets := make([]sql.NullString, len(names)), make([]any, len(names))
	for i := range cells {
		targets[i] = &cells[i]
	}
	for rows.Next() {
		if err := rows.Scan(targets...); err != nil {
			return nil, nil, err
		}
		row := make([]string, len(cells))
		for i, cell := range cells {
			row[i] = cell.String
		}
		table = append(table, row)
	}
	return names, table, rows.Err()
}

// column returns the first value of each row.
func (s *Session) column(ctx context.Context, query string, args ...any) (values []string, err error) {
	_, table, err := Table(ctx, s.db, query, args...)
	for _, row := range table {
		values = append(values, row[0])
	}
	return values, err
}

// row returns the first row.
func (s *Session) row(ctx context.Context, query string) ([]string, error) {
	_, table, err := Table(ctx, s.db, query)
	if err != nil {
		return nil, err
	}
	if len(table) == 0 {
		return nil, sql.ErrNoRows
	}
	return table[0], nil
}

// Executed returns the transactions that the server has committed.
func (s *Session) Executed(ctx context.Context) (binlog.Set, error) { return executed(ctx, s.db) }

func executed(ctx context.Context, db *sql.DB) (binlog.Set, error) {
	var text string
	if err := db.QueryRowContext(ctx, "select @@global.gtid_executed").Scan(&text); err != nil {
		return nil, err
	}
	return binlog.ParseSet(text)
}

// Comparison is how a server stands.
type Comparison struct {
	Executed       binlog.Set
	MaxConnections int
	// Lacking are those of the settings that it does not have.
	Lacking []string
}

// Compare asks, in one statement that takes no lock of a client's, whether the server has some settings. Each is name=value.
func (s *Session) Compare(ctx context.Context, settings []string) (c Comparison, err error) {
	names := []string{"gtid_executed", "max_connections"}
	for _, setting := range settings {
		names = append(names, NameOf(setting))
	}
	lenient := s.lenient.since()
	row, err := s.row(ctx, "select @@global."+strings.Join(names, ", @@global."))
	if err != nil {
		return c, err
	}
	for i, value := range row[2:] {
		if settings[i] != NameOf(settings[i])+"="+value && (settings[i] != strictApplying || !lenient()) {
			c.Lacking = append(c.Lacking, settings[i])
		}
	}
	c.MaxConnections, _ = strconv.Atoi(row[1]) // It is a number.
	c.Executed, err = binlog.ParseSet(row[0])
	return c, err
}

// NameOf returns the name in name=value.
func NameOf(setting string) string {
	name, _, _ := strings.Cut(setting, "=")
	return name
}

// Canonical spells a variable's value so that equal values compare equal: in lower case, and a switch as 1 or 0.
func Canonical(value string) string {
	switch value = strings.ToLower(value); value {
	case "on", "true":
		return "1"
	case "off", "false":
		return "0"
	}
	return value
}

// Show returns a global variable's value.
func (s *Session) Show(ctx context.Context, name string) (string, error) {
	row, err := s.row(ctx, "select @@global."+name)
	if err != nil {
		return "", err
	}
	return row[0], nil
}

// Set gives a global variable a value as the command line would take it. The setting is name=value, or only a name for the default.
func (s *Session) Set(ctx context.Context, setting string) error {
	for _, usual := range slices.Concat(s.kept, defaultSettings()) {
		if NameOf(usual) == setting {
			setting = usual
		}
	}
	name, value, given := strings.Cut(setting, "=")
	expression, args := "?", []any{value}
	if number := regexp.MustCompile(`^(-?[\d.]+)([KMGT]?)$`).FindStringSubmatch(strings.ToUpper(value)); number != nil {
		expression, args = number[1]+" * "+strconv.Itoa(1<<(10*strings.Index(" KMGT", number[2]))), nil
	} else if name == ZoneVariable && (!given || strings.EqualFold(value, "SYSTEM")) {
		expression, args = shardZone, nil
	} else if !given {
		expression, args = "default", nil
	}
	defer s.changed.Store(true)
	_, err := s.db.ExecContext(ctx, "set global "+name+" = "+expression, args...)
	return err
}

// The numbers of some of the server's errors.
const (
	// NotDynamic is that of setting a variable which only a start can set.
	NotDynamic = 1238
	noSuchID   = 1094
)

// Refusal returns the number of an error that the server gave, or 0 for any other.
func Refusal(err error) uint16 {
	if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return refusal.Number
	}
	return 0
}

// OpenDump opens a connection of its own as the server's semi-synchronous replica. That acknowledges everything before from.
func (s *Session) OpenDump(ctx context.Context, from binlog.Position) (dump *stream.Dump, hangUp func(), err error) {
	// The driver logs in, and the Dump then takes over its socket.
	var socket net.Conn
	config := s.config.Clone()
	config.DialFunc = func(ctx context.Context, _, _ string) (_ net.Conn, err error) {
		socket, err = s.Dial(ctx)
		return socket, err
	}
	connector, err := mysql.NewConnector(config)
	if err != nil {
		return nil, nil, err
	}
	conn, err := connector.Connect(ctx)
	if err != nil {
		return nil, nil, err
	}
	if _, err = conn.(driver.ExecerContext).ExecContext(ctx, stream.DumpSetup, nil); err == nil {
		dump, err = stream.NewDump(socket, from)
	}
	if err != nil {
		return nil, nil, errors.Join(err, conn.Close())
	}
	// The driver's connection is closed by now, so its farewell can't be taken for an acknowledgement.
	return dump, sync.OnceFunc(func() { dump.Close(); _ = conn.Close() }), nil
}
