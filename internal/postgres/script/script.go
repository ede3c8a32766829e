// Package script runs an operator's SQL on one shard after another.
//
// A script with a name runs once on each. Its name is recorded in the shard's own database, in the transaction that runs it. So
// whatever is killed or fails over meanwhile, a later run finds either the record and the script's effects, or neither.
// A script that ends that transaction itself is recorded as begun before any of it can take effect. That is in ledger.go.
package script

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// MaxRows is how many rows of a shard's answer are kept.
const MaxRows = 1000

// Script is what to run on each shard.
type Script struct {
	SQL string
	// Name is empty for a query, which may change nothing and is not recorded.
	Name string
	// Role, if set, is the one that runs it and owns what it makes.
	Role string
	// NoTransaction is for a statement that can't run in one.
	NoTransaction bool
	// Again runs it once more where an earlier run was cut short, and only a part may have taken effect.
	Again bool
	// LockTimeout is how long it may wait for one lock, while the application's statements may be queued behind it. Zero is no limit.
	LockTimeout time.Duration
}

// Outcome is how a script went on one shard.
type Outcome string

// The outcomes.
const (
	Done       Outcome = "done"
	DoneBefore Outcome = "done before"
	Failed     Outcome = "failed"
	NotTried   Outcome = "not tried"
)

// Result is one shard's. The tag, the columns and the rows are those of the last statement. A null is nil.
type Result struct {
	Shard   string      `json:"shard"`
	Outcome Outcome     `json:"outcome"`
	Error   string      `json:"error,omitempty"`
	Tag     string      `json:"tag,omitempty"`
	Columns []string    `json:"columns,omitempty"`
	Rows    [][]*string `json:"rows,omitempty"`
	// RowsLeftOut counts those after the first MaxRows.
	RowsLeftOut int `json:"rows_left_out,omitempty"`
}

// refusal is a failure that another try would only repeat.
type refusal struct{ error }

// digest is the same however the file's lines end.
func (s *Script) digest() string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.TrimSpace(strings.ReplaceAll(s.SQL, "\r\n", "\n")))))
}

// session stops at its first error.
type session struct {
	ctx  context.Context
	conn *pgconn.PgConn
	err  error
	// left says that the script has been heard to end a transaction, or to go back to a savepoint.
	left  bool
	locks lockWatch
}

// note keeps the outcome of a statement.
func (s *session) note(err error) {
	s.locks.explain(err)
	s.err = err
}

func (s *session) do(statements string) {
	if s.err == nil {
		s.note(s.conn.Exec(s.ctx, statements).Close())
	}
}

func (s *session) ask(statement string, parameters ...string) [][][]byte {
	if s.err != nil {
		return nil
	}
	var values [][]byte
	for _, parameter := range parameters {
		values = append(values, []byte(parameter))
	}
	result := s.conn.ExecParams(s.ctx, statement, values, nil, nil, nil).Read()
	s.note(result.Err)
	return result.Rows
}

// runOn leaves any transaction that has failed to the caller, who closes the connection.
func (r *shardRun) runOn(in *session) (Result, error) {
	if r.repeatable = true; r.Name != "" {
		return r.runOnce(in)
	}
	in.do("set default_transaction_read_only = on")
	result := r.execute(in)
	r.repeatable = !in.left
	return result, in.err
}

func (s *Script) takeRole(in *session) {
	in.ask("select pg_catalog.set_config('role', $1, false)", cmp.Or(s.Role, "none"))
}

func (s *Script) execute(in *session) Result {
	result := Result{Outcome: Done}
	if s.takeRole(in); in.err != nil {
		return result
	}
	answers := in.conn.Exec(in.ctx, s.SQL)
	for answers.NextResult() {
		result = read(answers.ResultReader())
		in.left = in.left || slices.Contains([]string{"COMMIT", "ROLLBACK", "PREPARE TRANSACTION"}, result.Tag)
	}
	in.note(answers.Close())
	return result
}

func read(answer *pgconn.ResultReader) Result {
	result := Result{Outcome: Done}
	for _, column := range answer.FieldDescriptions() {
		result.Columns = append(result.Columns, column.Name)
	}
	for len(result.Rows) < MaxRows && answer.NextRow() {
		row := make([]*string, len(result.Columns))
		for i, value := range answer.Values() {
			if value != nil {
				row[i] = new(string(value))
			}
		}
		result.Rows = append(result.Rows, row)
	}
	for len(result.Rows) == MaxRows && answer.NextRow() {
		result.RowsLeftOut++
	}
	tag, _ := answer.Close() // the end of all the answers gives the error
	result.Tag = tag.String()
	return result
}
