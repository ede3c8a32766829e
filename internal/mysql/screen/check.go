package screen

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// Check says why followers might run a statement of the binlog differently. Its session must still be waiting for the commit.
//
// A statement on accounts that commits behind this one holds a lock which every question needs. Check never waits for that. It then goes
// by what the port had learned, and fails if that is too little.
//
// It returns the transaction as followers are to get it.
func (s *Screen) Check(ctx context.Context, transaction *binlog.Transaction) (*binlog.Transaction, error) {
	logged, _ := transaction.Statement()
	statement := syntax.Phrase(slices.Collect(syntax.Dialect{}.Tokens(logged.Text)))
	defer func() { s.forgetShapes(statement.Names()) }()
	// Its first words read the same in every dialect.
	if _, builds := buildOf(statement); !builds {
		return transaction, nil
	}
	client, err := s.clientAtCommit(ctx, logged.Thread)
	if err != nil {
		return nil, unchecked(err)
	}
	// The server logs this only if the text has a TIMESTAMP column, but reads it for those that the table already has too.
	if explicit, err := strconv.ParseBool(server.Canonical(client.Own["explicit_defaults_for_timestamp"])); err == nil && !transaction.ChangesRows() {
		transaction = transaction.WithExplicitDefaults(explicit)
	}
	return transaction, s.checkBuild(ctx, logged, client)
}

func (s *Screen) checkBuild(ctx context.Context, logged binlog.Statement, client server.Client) error {
	client.Schema = logged.Schema
	dialect := dialectOf(client)
	statement := syntax.Phrase(slices.Collect(dialect.Tokens(dialect.Decode(logged.Text))))
	b, _ := buildOf(statement)
	var spelledOut bool
	s.locked(func() { spelledOut = slices.Contains(s.spelledOut[logged.Thread], b.creates) })
	switch rewritten := strings.HasPrefix(logged.Text, "CREATE TABLE "); {
	// Only a CREATE TABLE ... SELECT is logged within a transaction.
	case rewritten && logged.Framed:
		if err := judgeRewritten(logged.Text, client); err != nil {
			return err
		}
	// Within a procedure, an earlier statement may have been the one that used the session.
	case rewritten && logged.UsesSession && !spelledOut && inServersLayout(logged.Text) && !statement.Has("charset"):
		return errLikeTemporary
	}
	return b.judge(client, func(table binlog.Table) (server.Shape, error) { return s.shapeAtCommit(ctx, table) })
}

func inServersLayout(creation string) bool {
	return strings.Contains(creation, "` (\n  `") || strings.Contains(creation, "\" (\n  \"")
}

func (s *Screen) clientAtCommit(ctx context.Context, id uint32) (server.Client, error) {
	client, err := askApart(ctx, s, s.lookout, func(ctx context.Context) (server.Client, error) { return s.forCheck.Client(ctx, id) })
	var foreseen server.Client
	if s.locked(func() { foreseen = s.foreseen[id] }); foreseen.Own != nil && errors.Is(err, errLocked) {
		return foreseen, nil
	}
	// A setting that was declared while the statement ran costs a failover only if the table is known to depend on it.
	for _, name := range unusual(client) {
		if before, known := foreseen.Global[name]; known && before == client.Own[name] && mayAlwaysBeRead(name) {
			client.Global[name] = before
		}
	}
	return client, err
}

func (s *Screen) shapeAtCommit(ctx context.Context, table binlog.Table) (server.Shape, error) {
	var known *server.Shape
	s.locked(func() {
		if asked := s.shapes[table]; asked != nil {
			known = asked.known
		}
	})
	if known != nil {
		return *known, nil
	}
	return askApart(ctx, s, s.lookout, func(ctx context.Context) (server.Shape, error) { return s.forCheck.Shape(ctx, table) })
}

var errLocked = errors.New("a statement on accounts commits behind it")

// askApart leaves a question that it gives up to end by itself, since a cancelled one would cost its connection.
// With a lookout, it gives up as soon as a statement on accounts is in the way.
func askApart[V any](ctx context.Context, s *Screen, lookout *server.Catalog, question func(context.Context) (V, error)) (none V, _ error) {
	const lookEvery = 3 * time.Millisecond
	var value V
	answered := make(chan error, 1)
	s.locked(func() {
		if s.closed {
			answered <- net.ErrClosed
			return
		}
		s.questions.Go(func() {
			var err error
			value, err = question(context.WithoutCancel(ctx))
			answered <- err
		})
	})
	for {
		var look <-chan time.Time
		if lookout != nil {
			look = time.After(lookEvery)
		}
		select {
		case <-ctx.Done():
			return none, context.Cause(ctx)
		case err := <-answered:
			return value, err
		case <-look:
		}
		if waits, err := lookout.KeptWaiting(ctx); waits || err != nil {
			return none, cmp.Or(context.Cause(ctx), err, errLocked)
		}
	}
}
