package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const feedBytes = 1 << 20

// firstProbePatience is how long a WAL receiver may be kept waiting for its server's first answer.
const firstProbePatience = 250 * time.Millisecond

// feed serves the server's WAL receivers, one after another, and closes the listener.
func (r runner) feed(ctx context.Context, listener net.Listener, log *source) {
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
		r.e.get(func() { r.e.server.feed = feedPace{hurried: time.Now()} })
		receiver.start(ctx, func(ctx context.Context) {
			if err := stream.Feed(ctx, conn, log); err != nil {
				r.e.opts.Log.Debug("the stream to the server ended", "error", err)
			}
		})
	}
}

// source is the log up to the replay limit, as a stream.Source. A server whose data
// is not sound gets nothing, not even news of a timeline.
type source struct {
	e *Engine
	// clones passes from one WAL receiver to the next.
	clones *wal.Clones
	// process is the server that is fed, and restart has it shut down and started again.
	process *server.Process
	restart context.CancelCauseFunc
}

// errOutgrown ends the run of a standby's server that is about to be fed a primary's higher limits. It would exit at that record.
var errOutgrown = errors.New("its primary has a higher max_connections, or another such limit")

func (s *source) Identify(ctx context.Context) (system uint64, timeline uint32, end wal.LSN, err error) {
	e := s.e
	// A server that has just started is about to answer its first probe. Until then, Resume would have it sent a whole segment again.
	if s.process.Consistent() {
		limited, cancel := context.WithTimeout(ctx, firstProbePatience)
		defer cancel()
		_ = e.await(limited, func() bool { return e.server.Up || e.server.Closed || e.leading }) // either way it is fed
	}
	err = e.await(ctx, func() bool {
		e.server.sent = max(e.server.sent, 1) // it has asked
		system, timeline, end = e.ledger.System, e.ledger.eraAt(e.replayLimit).Timeline, e.replayLimit
		return e.ledger.Data == sound
	})
	return system, timeline, end, err
}

func (s *source) History(timeline uint32) []byte { return s.e.look().history(timeline) }

// Resume spares a new WAL receiver the part of its first segment that the server has replayed, and so has on disk.
func (s *source) Resume(timeline uint32, at wal.LSN) wal.LSN {
	var v view
	var replayed wal.LSN
	s.e.get(func() { v, replayed = s.e.view(), s.e.server.Replayed })
	page := min(replayed, v.replayLimit) &^ (wal.PageSize - 1)
	if page <= at || v.SegmentSize.Floor(page) != at || v.eraAt(page).Timeline != timeline {
		return at
	}
	// Someone may have removed the file, which the receiver then makes anew.
	if has, _ := s.e.serverWAL(timeline).HasPage(page - 1); !has {
		return at
	}
	return page
}

func (s *source) Next(ctx context.Context, timeline uint32, at wal.LSN) (stream.Piece, error) {
	e := s.e
	feedPacer{e}.rest(ctx)
	var v view
	var until wal.LSN
	var next era
	var templates *integrity.Templates
	err := e.await(ctx, func() bool {
		v, until, next, templates = e.view(), e.replayLimit, era{}, e.server.templates
		for _, era := range slices.Backward(v.opened()) {
			if era.Timeline > timeline && era.Begin < v.replayLimit {
				until, next = era.Begin, era
			}
		}
		return v.Data == sound && (at < until || next.Timeline != 0)
	})
	if err != nil || at >= until {
		return stream.Piece{Timeline: next.Timeline, Begin: next.Begin}, err
	}
	// A piece that ends within a record must end at a page.
	to, err := e.rebuilder.Feedable(ctx, v.log, s.clones, at, min(until, (at+feedBytes)&^(wal.PageSize-1)), until)
	if errors.Is(err, wal.ErrInvalid) && e.unchanged(v) == nil {
		_, err = e.giveUpData(fmt.Errorf("the server needs WAL that the log can't give: %w", err))
	}
	if err == nil && !s.process.Allows(s.clones.Limits) {
		e.home.RequireLimits(s.clones.Limits)
		s.restart(errOutgrown)
		err = errOutgrown
	}
	if err == nil {
		err = templates.Reserve(ctx, s.clones)
	}
	if err != nil {
		return stream.Piece{}, err
	}
	data, err := v.log.Read(at, to)
	if err := errors.Join(err, e.unchanged(v)); err != nil {
		return stream.Piece{}, err
	}
	if len(data) < int(to-at) {
		_, err := e.giveUpData(fmt.Errorf("the server needs WAL from %s, which the log no longer has", at))
		return stream.Piece{}, err
	}
	e.get(func() {
		if e.server.sent, e.server.lockStuck = to, s.clones.Locks.Stuck; to == until {
			e.server.feed.caughtUp()
		}
	})
	return stream.Piece{Data: data}, nil
}

func (s *source) Flushed(end, replayed wal.LSN) {
	s.e.set(func() {
		now := &s.e.server
		if now.flushed, now.reported = end, replayed; now.Up {
			now.Replayed = max(now.Replayed, replayed)
		}
	})
}
