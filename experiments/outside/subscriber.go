package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// change is a counter as one increment left it.
type change struct {
	key   string
	value int64
}

// subscriber streams the counters from whichever replica leads. Like PostgreSQL's own, it goes on
// from its last commit, tries again after any error, and never makes its slot anew.
type subscriber struct {
	shard, slot, name string
	// ahead is how much WAL it acknowledges that it was not sent.
	ahead uint64
	// trusting makes it ask for no position, so that it gets whatever the slot says is next.
	trusting bool
	since    time.Time
	position uint64
	stop     func()

	mu   sync.Mutex
	seen map[change]bool
	// refusal is the server's last error, and refused is when the request for it began.
	refusal *pgconn.PgError
	refused time.Time
}

func (f *fleet) subscribe(ctx context.Context, shard, name string, ahead uint64) (*subscriber, error) {
	replicas, err := f.ps(ctx, shard)
	if err != nil {
		return nil, err
	}
	var hosts []string
	for _, p := range replicas {
		hosts = append(hosts, p.Addr)
	}
	return f.consume(ctx, &subscriber{shard: shard, name: name, ahead: ahead}, strings.Join(hosts, ","))
}

// consume makes a subscriber's slot, and streams from an address.
func (f *fleet) consume(ctx context.Context, s *subscriber, addr string) (*subscriber, error) {
	s.slot, s.seen = fmt.Sprint("slot", time.Now().UnixNano()), map[change]bool{}
	if _, err := f.askPrimary(ctx, s.shard, "SELECT pg_create_logical_replication_slot('"+s.slot+"', 'pgoutput')"); err != nil {
		return nil, err
	}
	s.since = time.Now()
	url := f.openPostgres(addr).url + "&replication=database&target_session_attrs=read-write"
	var group sync.WaitGroup
	streamCtx, cancel := context.WithCancel(ctx)
	s.stop = func() { cancel(); group.Wait() }
	group.Go(func() {
		for ok := true; ok; ok = sleep(streamCtx, 100*time.Millisecond) {
			began := time.Now()
			if conn, err := pgconn.Connect(streamCtx, url); err == nil {
				if answer, ok := errors.AsType[*pgconn.PgError](s.stream(streamCtx, conn, f.history)); ok {
					s.mu.Lock()
					s.refusal, s.refused = answer, began
					s.mu.Unlock()
				}
				hangUp(conn)
			}
		}
	})
	refusal, err := f.outcome(ctx, s)
	if refusal != nil {
		err = refusal
	}
	if err != nil {
		s.stop()
		return nil, fmt.Errorf("a new slot gives no changes: %w", err)
	}
	return s, nil
}

func (s *subscriber) stream(ctx context.Context, conn *pgconn.PgConn, h *history) error {
	if err := conn.Exec(ctx, "SET application_name = '"+s.name+"'").Close(); err != nil {
		return err
	}
	if s.trusting {
		s.position = 0
	}
	conn.Frontend().Send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION SLOT %s LOGICAL %X/%X (proto_version '1', publication_names 'counters')",
		s.slot, s.position>>32, uint32(s.position))})
	for {
		if err := conn.Frontend().Flush(); err != nil {
			return err
		}
		message, err := conn.ReceiveMessage(ctx)
		if err != nil {
			return err
		}
		switch m := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(m)
		case *pgproto3.CopyData:
			const header = 25
			if m.Data[0] == 'w' {
				s.take(m.Data[header:], h)
			}
			status := []byte{'r'}
			for _, field := range []uint64{s.position + s.ahead, s.position + s.ahead, s.position + s.ahead, 0} {
				status = binary.BigEndian.AppendUint64(status, field)
			}
			conn.Frontend().Send(&pgproto3.CopyData{Data: append(status, 0)})
		}
	}
}

// take reads one message of pgoutput. A change also joins the history, which requires that it is never undone.
func (s *subscriber) take(message []byte, h *history) {
	switch message[0] {
	case 'C':
		s.position = binary.BigEndian.Uint64(message[10:])
	case 'I', 'U':
		// After the relation and the count of columns, each column has a kind, a length and its text.
		rest := message[8:]
		var columns [2]string
		for i := range columns {
			end := 5 + binary.BigEndian.Uint32(rest[1:])
			columns[i], rest = string(rest[5:end]), rest[end:]
		}
		value, _ := strconv.ParseInt(columns[1], 10, 64)
		h.add(event{Kind: localRead, Shard: s.shard, Key: columns[0], Via: s.slot, Value: value, Start: time.Now()})
		s.mu.Lock()
		defer s.mu.Unlock()
		s.seen[change{columns[0], value}] = true
	}
}

// outcome waits until a subscriber is refused its slot, or has a write sent from now on. In that
// case it must have every write that was acknowledged before that one was sent.
func (f *fleet) outcome(ctx context.Context, s *subscriber) (refusal *pgconn.PgError, err error) {
	began := time.Now()
	last, err := f.written(ctx, s.shard, began)
	if err != nil {
		return nil, err
	}
	err = await(ctx, began, func(context.Context) error {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.refused.After(began) && s.refusal.Code != slotInUse {
			refusal = s.refusal
		} else if !s.seen[change{last.Key, last.Value}] {
			return fmt.Errorf("%s has neither %v nor an error", s.slot, last)
		}
		return nil
	})
	if err != nil || refusal != nil {
		f.verdict.expect(noneSkipped, err == nil, "%v", err)
		return refusal, err
	}
	writes := f.history.acknowledgedSince(s.since)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range writes {
		if w.Shard == s.shard && w.End.Before(last.Start) {
			f.verdict.expect(noneSkipped, s.seen[change{w.Key, w.Value}], "%s lacks %v, and has %v", s.slot, w, last)
		}
	}
	return nil, nil
}
