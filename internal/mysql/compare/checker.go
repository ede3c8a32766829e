package compare

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"sync"

	"cellmend/internal/mysql/server"
	"cellmend/internal/sched"
)

// maxTries is how often a follower's server is asked about a claim before that is passed over.
const maxTries = 5

// Checker tests claims against one run of a follower's server. It is safe for concurrent use.
type Checker struct {
	db *sql.DB
	// passed is the index of the last claim that the server may have been given. It may be beyond that when it asks for it again.
	mu     sync.Mutex
	passed uint64
}

// NewChecker connects when it is first used. The caller must Close it.
func NewChecker(session *server.Session) (*Checker, error) {
	db, err := connect(session)
	if err != nil {
		return nil, err
	}
	return &Checker{db: db}, nil
}

// Close ends its connection.
func (c *Checker) Close() { c.db.Close() }

// Check tests the claim at an index, before which the server must have applied everything. If the claim is false or can't be tested,
// judge is told why, with server.ErrDamaged for the first. The server may be given the claim unless that returns an error.
func (c *Checker) Check(ctx context.Context, index uint64, claim Claim, judge func(error) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if index <= c.passed {
		return nil
	}
	err := c.test(ctx, claim, unlocked)
	for tries := 1; tries < maxTries && err != nil && !errors.Is(err, server.ErrDamaged) && sched.Rest(ctx, retryEvery); tries++ {
		err = c.test(ctx, claim, unlocked)
	}
	// A server may count a transaction as applied just before its rows show. A locking read waits for them.
	if err != nil && c.test(ctx, claim, lockedInTurn) != nil {
		if err = judge(err); err != nil {
			return err
		}
	}
	c.passed = index
	return nil
}

func (c *Checker) test(ctx context.Context, claim Claim, lock locking) error {
	tx, err := c.db.BeginTx(ctx, &sql.TxOptions{ReadOnly: true})
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }() // It has changed nothing.
	t := table{claim.Table, tx}
	definition, version, err := t.definition(ctx)
	switch refusal := server.Refusal(err); {
	case refusal == noSchema || refusal == noTable:
		return fmt.Errorf("%w: it lacks the primary's table %s", server.ErrDamaged, claim.Table)
	case err != nil:
		return err
	case version == claim.Version && definition != claim.Definition:
		return fmt.Errorf("%w: the definition of %s differs from the primary's", server.ErrDamaged, claim.Table)
	case claim.Range == "":
		return nil
	}
	rows, err := t.sum(ctx, claim.Range, lock)
	if err == nil && rows != claim.Rows {
		return fmt.Errorf("%w: the rows of %s differ from the primary's: a range has %s, and not %s", server.ErrDamaged, claim.Table, rows, claim.Rows)
	}
	return err
}
