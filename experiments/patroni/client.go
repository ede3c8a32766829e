package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"cellmend/internal/postgres"
	"cellmend/internal/postgres/server"
)

const (
	writeEvery = 50 * time.Millisecond
	// requestTimeout bounds the connections that a stalled server can collect.
	requestTimeout = 2 * time.Second
	// mostWaiting bounds the writes under way at one server. Each needs a login, so with no bound one slow moment would last for good.
	mostWaiting = 4
	pollEvery   = 10 * time.Millisecond
	// A failed insert may have been applied, so its number is never used again.
	insert = "insert into marks select %d where not pg_is_in_recovery() returning id"
)

// line is the way to one node. It keeps one idle connection, or none if idle is nil.
type line struct {
	system
	node int
	idle chan *pgconn.PgConn
}

// ask runs one statement, and returns the first value.
func (l line) ask(ctx context.Context, sql string) (_ string, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var conn *pgconn.PgConn
	select {
	case conn = <-l.idle:
	default:
		if conn, err = postgres.Dial(ctx, l.addrs()[l.node], l.password()); err != nil {
			return "", err
		}
	}
	// Closing the socket first keeps the driver from sending a cancel, which a plain
	// server would answer by reporting an unreplicated commit as done.
	inTime := context.AfterFunc(ctx, func() { _ = conn.Conn().Close() })
	row, err := server.Row(context.WithoutCancel(ctx), conn, sql)
	idle := l.idle
	if !inTime() || conn.IsClosed() {
		idle = nil
	}
	select {
	case idle <- conn:
	default:
		_ = conn.Conn().Close()
	}
	return append(row, "")[0], err
}

// ask runs one statement on a new connection.
func ask(ctx context.Context, s system, node int, sql string) (string, error) {
	return line{system: s, node: node}.ask(ctx, sql)
}

// until polls, and reports false if ctx ends first.
func until(ctx context.Context, every time.Duration, done func() bool) bool {
	for ; ctx.Err() == nil; time.Sleep(every) {
		if done() {
			return true
		}
	}
	return false
}

// write is an acknowledged one.
type write struct {
	id, node    int
	sent, acked time.Time
}

// writer sends an insert every writeEvery whatever became of the last. Each goes
// to all three servers at once, so that no client's timeout is in a figure.
type writer struct {
	mu   sync.Mutex
	done []write
}

func (w *writer) run(ctx context.Context, s system) {
	sending := make([]errgroup.Group, len(s.addrs()))
	var lines []line
	for node := range s.addrs() {
		sending[node].SetLimit(mostWaiting)
		lines = append(lines, line{s, node, make(chan *pgconn.PgConn, 1)})
	}
	for id, ticks := 0, time.Tick(writeEvery); ctx.Err() == nil; id++ {
		<-ticks
		sent := time.Now()
		for node, l := range lines {
			sending[node].TryGo(func() error {
				if value, err := l.ask(ctx, fmt.Sprintf(insert, id)); err == nil && value != "" {
					w.mu.Lock()
					defer w.mu.Unlock()
					w.done = append(w.done, write{id, node, sent, time.Now()})
				}
				return nil
			})
		}
	}
	for node := range sending {
		_ = sending[node].Wait() // none fails
	}
}

// firstAfter waits for the first acknowledgement of a write sent after a time.
func (w *writer) firstAfter(ctx context.Context, after time.Time) (first write, found bool) {
	found = until(ctx, pollEvery, func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		i := slices.IndexFunc(w.done, func(done write) bool { return done.sent.After(after) })
		if i >= 0 {
			first = w.done[i]
		}
		return i >= 0
	})
	return first, found
}

func has(ctx context.Context, s system, node int, w write) bool {
	value, _ := ask(ctx, s, node, fmt.Sprintf("select id from marks where id = %d", w.id)) // no answer is no
	return value != ""
}

// audit counts the acknowledged writes, and those that a node does not have.
func (w *writer) audit(ctx context.Context, s system, node int) (acknowledged, lost int, err error) {
	w.mu.Lock()
	ids := make([]string, len(w.done))
	for i, done := range w.done {
		ids[i] = fmt.Sprint(done.id)
	}
	w.mu.Unlock()
	count, err := ask(ctx, s, node, "select count(*) from (select unnest(array["+strings.Join(ids, ",")+"]) except select id from marks) missing")
	_, unread := fmt.Sscan(count, &lost)
	return len(ids), lost, errors.Join(err, unread)
}
