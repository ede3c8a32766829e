package mysql

import (
	"context"
	"errors"
	"time"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/replay"
	"cellmend/internal/mysql/stream"
	"cellmend/internal/mysql/txlog"
	"cellmend/internal/mysql/wire"
	"cellmend/internal/sched"
)

// feedEvery lets entries gather, since each feeding wakes three of the server's threads.
const feedEvery = 5 * time.Millisecond

// feed gives a follower's server the entries that have a write quorum, until it hangs up.
// It may begin with some that the server has since committed, which that passes over by their GTIDs.
func (r *run) feed(ctx context.Context, to *stream.Feed) {
	defer r.wake.ring()
	e := r.e
	var after, upTo uint64
	e.get(func() { after = max(r.reached, e.files.flushed) })
	due := func() bool {
		if !r.promoted {
			upTo, r.fed = e.commit, max(r.fed, e.commit)
		}
		return upTo > after
	}
	feeder := replay.Feeder{Server: r.process, Log: r.log, Feed: to, Moved: r.carry, Check: r.checkClaim, Foretell: r.foretell, BeforeWrite: r.marks.BeforeWrite}
	for e.await(ctx, due) == nil {
		e.get(func() { r.feeding++; feeder.DamageAccepted = e.files.waived })
		err := feeder.Send(ctx, replay.Stretch{After: after, UpTo: upTo})
		if err != nil && !errors.Is(err, replay.ErrHungUp) && !errors.Is(err, context.Canceled) {
			r.end(err)
		}
		e.get(func() {
			if r.feeding--; e.term.leading() {
				r.wake.ring()
			}
		})
		if after = upTo; err != nil || !sched.Rest(ctx, feedEvery) {
			return
		}
	}
}

func (r *run) foretell(gtid binlog.GTID, statement binlog.Statement) {
	r.screen.NoteStatement(gtid, statement)
	r.counters.Note(statement.Text)
	r.surveyDue.ring()
}

func (b backend) Purged() string {
	state := b.log.State()
	return state.Until(state.Start).GTIDs()
}

// beatEvery is well within any reader's patience.
const beatEvery = time.Second

// SendLog gives a client the entries that it lacks, as each gets a write quorum.
func (b backend) SendLog(ctx context.Context, id uint32, command []byte, to *wire.Conn) (err error) {
	request, err := stream.ParseRequest(command)
	if err != nil {
		return err
	}
	reader, err := b.process.Reader(ctx, id)
	if err != nil {
		return err
	}
	feed := stream.NewFeed(to, b.source.Format.From(reader.SourceID))
	if reader.SemiSync {
		feed.MarkEvents()
	}
	if reader.Unsummed {
		feed.BeginUnsummed()
	}
	defer func() { err = errors.Join(err, feed.Close()) }()
	var after, upTo uint64
	b.e.get(func() { after = b.e.commit })
	for index := range b.log.State().Missing(request.Has) {
		after = min(after, index-1)
		break
	}
	for err = feed.Beat(); err == nil; after = upTo {
		idle, cancel := context.WithTimeout(ctx, beatEvery)
		_ = b.e.await(idle, func() bool { upTo = b.e.commit; return upTo != after || !request.Waits }) // A beat is due.
		switch cancel(); {
		case upTo < after:
			return errors.New("an operator has given up transactions that this reader may have had")
		case upTo > after:
			err = replay.Send(feed, b.log, replay.Stretch{After: after, UpTo: upTo, Except: request.Has})
		case request.Waits:
			err = errors.Join(ctx.Err(), feed.Beat())
		default:
			return feed.End()
		}
	}
	if errors.Is(err, txlog.ErrTrimmed) {
		return errors.New("this replica no longer has some transactions that the reader lacks: begin from a backup, and raise --keep-log-mib")
	}
	return err
}
