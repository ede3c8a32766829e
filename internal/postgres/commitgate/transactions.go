package commitgate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// MaxUnlogged is how far the server's transaction IDs may be past the log's latest stride when a client is given a value. They
// can run further ahead, since a transaction that writes no WAL logs its subtransactions' IDs only once it has 64.
const MaxUnlogged = wal.Stride

// outrun reports whether the IDs may be further ahead than that. A flush then opens a new stride.
func outrun(transactions *server.Transactions, logged *wal.Drawing) bool {
	end, known := logged.StrideEnd()
	next, err := transactions.Next()
	return known && (err != nil || int32(next-end) > MaxUnlogged) // IDs wrap around
}

// outrunCondition is outrun, in SQL.
func outrunCondition(logged *wal.Drawing) string {
	end, known := logged.StrideEnd()
	return fmt.Sprintf("%t and age('%d'::xid) > %d", known, end, MaxUnlogged)
}

// checkNextID compares what is read from the server's memory with what it says.
func (g *Gate) checkNextID(ctx context.Context, transactions *server.Transactions) error {
	var since uint32
	before, err := transactions.Next()
	if err == nil {
		err = g.opts.Session.Numbers(ctx, fmt.Sprintf("select age('%d'::xid)", before), &since)
	}
	after, unread := transactions.Next()
	if err = cmp.Or(err, unread); err == nil && since > after-before {
		return errors.New("its next transaction ID is not where it should be")
	}
	return err
}

// abortLoop draws IDs by the 64, in transactions that each have 63 subtransactions. One of those costs a quarter of a transaction,
// and a standby keeps track of that many. It needs an ID only once it writes a record.
const abortLoop = `do $$ declare at pg_lsn; begin for n in 1..%d / 64 loop
	for sub in 1..63 loop begin at := pg_logical_emit_message(true, '', ''); exception when no_data_found then end; end loop;
	rollback; end loop; end $$`

// PassOverTransactions has a server that was just promoted abort every ID that a client may have heard from an
// earlier primary, and that the log lacks. It would otherwise give one out again, and pg_xact_status would tell
// that client of another's commit. No client has heard of an ID that is over MaxUnlogged past the last stride with a write quorum.
// It calls step as it gets on.
func (g *Gate) PassOverTransactions(ctx context.Context, step func()) error {
	return PassOverTransactions(ctx, g.opts.Session, step)
}

// PassOverTransactions is the Gate's method, for a promoted copy that has no Gate.
func PassOverTransactions(ctx context.Context, session *server.Session, step func()) error {
	err := abortTransactions(ctx, session, step)
	if !server.OutOfIDs(err) {
		return err
	}
	// A standby learns only from a checkpoint that the limit on IDs has moved on. Any vacuum works the limit out anew.
	if _, err := session.Row(ctx, "vacuum (skip_locked) pg_catalog.pg_am"); err != nil {
		return err
	}
	return abortTransactions(ctx, session, step)
}

// abortTransactions draws and aborts as many IDs as a client may have heard of beyond the log.
func abortTransactions(ctx context.Context, session *server.Session, step func()) error {
	// The probes share the session, and take their turns between batches.
	const batch = 256
	var err error
	for left := wal.Stride + MaxUnlogged; left > 0 && err == nil; left -= batch {
		// A database may have dropped the language.
		if _, err = session.Row(ctx, fmt.Sprintf(abortLoop, min(left, batch))); err != nil {
			_, err = session.Row(ctx, strings.Repeat("begin; select pg_current_xact_id(); rollback;", min(left, batch)))
		}
		step()
	}
	return err
}
