package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	feedBytes = 1 << 20
	// feedEvery batches a standby's WAL. No commit waits for it, but its syncs
	// share a disk with the log's, which commits do wait for.
	feedEvery = 50 * time.Millisecond
)

// feed serves the server's WAL receivers, one after another, and closes the listener.
func (e *Engine) feed(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var receiver task
	defer listener.Close()
	defer receiver.stop()
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			sched.Rest(ctx, relayRetry)
			continue
		}
		receiver.stop()
		receiver.start(ctx, func(ctx context.Context) {
			if err := stream.Feed(ctx, conn, &source{e: e}); err != nil {
				e.opts.Log.Debug("the stream to the server ended", "error", err)
			}
		})
	}
}

// source is the exposed part of the log, as a stream.Source. A server whose data
// is not sound gets nothing, not even news of a timeline.
type source struct {
	e *Engine
	// caughtUp is when the last piece was given that left nothing to send.
	caughtUp time.Time
}

func (s *source) Identify(ctx context.Context) (system uint64, timeline uint32, end wal.LSN, err error) {
	e := s.e
	err = e.await(ctx, func() bool {
		e.server.sent = max(e.server.sent, 1) // it has asked
		system, timeline, end = e.ledger.System, e.ledger.eraAt(e.exposed).Timeline, e.exposed
		return e.ledger.Data == sound
	})
	return system, timeline, end, err
}

func (s *source) History(timeline uint32) []byte { return s.e.look().history(timeline) }

func (s *source) Next(ctx context.Context, timeline uint32, at wal.LSN) (stream.Piece, error) {
	sched.Rest(ctx, feedEvery-time.Since(s.caughtUp))
	e := s.e
	var v view
	var until wal.LSN
	var next era
	err := e.await(ctx, func() bool {
		v, until, next = e.view(), e.exposed, era{}
		for _, era := range slices.Backward(v.opened()) {
			if era.Timeline > timeline && era.Begin < v.exposed {
				until, next = era.Begin, era
			}
		}
		return v.Data == sound && (at < until || next.Timeline != 0)
	})
	if err != nil || at >= until {
		return stream.Piece{Timeline: next.Timeline, Begin: next.Begin}, err
	}
	// A piece that ends within a record must end at a page.
	to := min(until, (at+feedBytes)&^(wal.PageSize-1))
	data, err := v.log.Read(at, to)
	if err := errors.Join(err, e.unchanged(v)); err != nil {
		return stream.Piece{}, err
	}
	if len(data) < int(to-at) {
		_, err := e.giveUpData(fmt.Errorf("the server needs WAL from %s, which the log no longer has", at))
		return stream.Piece{}, err
	}
	if e.get(func() { e.server.sent = to }); to == until {
		s.caughtUp = time.Now()
	}
	return stream.Piece{Data: data}, nil
}

func (s *source) Flushed(end wal.LSN) { s.e.set(func() { s.e.server.flushed = end }) }
