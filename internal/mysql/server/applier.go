package server

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"cellmend/internal/mysql/binlog"
)

// strictApplying stops an applier at any row that is not as the primary had it.
const strictApplying = "replica_exec_mode=STRICT"

// Cascades returns, for a change to a table, those that foreign keys make follow in the tables that refer to it.
func (s *Session) Cascades(ctx context.Context) (map[binlog.Change][]binlog.Change, error) {
	_, keys, err := Table(ctx, s.db, `select unique_constraint_schema, referenced_table_name, constraint_schema, table_name,
		delete_rule, update_rule from information_schema.referential_constraints`)
	cascades := map[binlog.Change][]binlog.Change{}
	for _, key := range keys {
		for kind, rule := range map[binlog.Type]string{binlog.Delete: key[4], binlog.Update: key[5]} {
			if rule == "CASCADE" {
				cause := binlog.Change{Table: binlog.Table{Schema: key[0], Name: key[1]}, Kind: kind}
				cascades[cause] = append(cascades[cause], binlog.Change{Table: binlog.Table{Schema: key[2], Name: key[3]}, Kind: kind})
			}
		}
	}
	return cascades, err
}

// AwaitExecuted returns once the server has committed a transaction.
func (s *Session) AwaitExecuted(ctx context.Context, gtid binlog.GTID) error {
	return AwaitExecuted(ctx, s.db, gtid)
}

// AwaitExecuted is a Session's, on another connection.
func AwaitExecuted(ctx context.Context, db Querier, gtid binlog.GTID) error {
	for {
		// Each wait is short, since the server would go on with one that the guard has given up.
		if _, late, err := Table(ctx, db, fmt.Sprintf("select wait_for_executed_gtid_set('%s', 1)", gtid)); err != nil || late[0][0] == "0" {
			return err
		}
	}
}

// FailedOn returns the GTIDs of the transactions at which the applier's threads have stopped with an error.
func (s *Session) FailedOn(ctx context.Context) ([]string, error) {
	return s.column(ctx, "select applying_transaction from performance_schema.replication_applier_status_by_worker where last_error_number <> 0")
}

// ApplyLeniently lets the applier pass over rows that it does not find, during some work.
// It logs each, and any but a deletion from an excused table then shows as Damage.
func (p *Process) ApplyLeniently(ctx context.Context, excused []binlog.Table, work func() error) error {
	defer p.lenient.begin()()
	p.said.excuse(excused)
	// The server could run a statement that was given up after the one that undoes it. Its end still ends these.
	lasting := context.WithoutCancel(ctx)
	err := p.Exec(lasting, "set global replica_exec_mode = IDEMPOTENT")
	if err == nil {
		err = work()
	}
	return errors.Join(err, p.Exec(lasting, "set global "+strictApplying))
}

// ApplierOutdated reports whether the applier may lack a setting, since its threads keep the values with which they started.
func (s *Session) ApplierOutdated() bool { return s.changed.Load() }

// RenewApplier starts an idle applier's threads again.
func (s *Session) RenewApplier(ctx context.Context) error {
	defer s.renewing.begin()()
	s.changed.Store(false)
	return s.Exec(context.WithoutCancel(ctx), "stop replica sql_thread", "start replica sql_thread")
}

// spell is a state that lasts for a while, for one caller at a time.
type spell struct {
	held sync.Mutex
	// turns counts its beginnings and its ends.
	turns atomic.Uint64
}

func (s *spell) begin() (end func()) {
	s.held.Lock()
	s.turns.Add(1)
	return func() {
		s.turns.Add(1)
		s.held.Unlock()
	}
}

// since returns a test of whether the state has held at any time since this call.
func (s *spell) since() func() bool {
	turns := s.turns.Load()
	return func() bool { return turns%2 == 1 || turns != s.turns.Load() }
}
