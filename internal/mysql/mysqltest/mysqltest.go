// Package mysqltest has what the tests of several packages need to run a server and to be its client.
package mysqltest

import (
	"context"
	"database/sql"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"cellmend/internal/mysql/server"
	"cellmend/internal/need"
)

// Patience only ends a test that has hung.
const Patience = 2 * time.Minute

// Program returns the mysqld on PATH, if tests of MySQL are to run.
func Program(t testing.TB) server.Program {
	t.Helper()
	if testing.Short() {
		t.Skip("it starts real servers")
	}
	program, err := server.Find("")
	need.MySQL.Require(t, err)
	Must(t, program.Supported())
	return program
}

// Must ends the test at an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Await waits for a condition.
func Await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > Patience {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// Client is a pool of connections, which is closed when the test ends.
type Client struct{ *sql.DB }

// Connect takes the driver's options, such as tls=skip-verify.
func Connect(t testing.TB, user, password, addr, options string) Client {
	t.Helper()
	config, err := mysql.ParseDSN(user + ":" + password + "@tcp(" + addr + ")/?multiStatements=true&" + options)
	Must(t, err)
	config.Logger = new(mysql.NopLogger)
	connector, err := mysql.NewConnector(config)
	Must(t, err)
	db := sql.OpenDB(connector)
	t.Cleanup(func() { db.Close() })
	return Client{db}
}

// Do runs one or more statements.
func (c Client) Do(ctx context.Context, statements string) error {
	_, err := c.ExecContext(ctx, statements)
	return err
}

// Ask returns all of a query's values, with spaces between.
func (c Client) Ask(ctx context.Context, query string) (string, error) {
	_, table, err := server.Table(ctx, c.DB, query)
	var values []string
	for _, row := range table {
		values = append(values, row...)
	}
	return strings.Join(values, " "), err
}
