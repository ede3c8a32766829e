package mysql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"
	"sync/atomic"
	"time"

	"cellmend/internal/child"
	"cellmend/internal/disk"
	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/compare"
	"cellmend/internal/mysql/stream"
	"cellmend/internal/mysql/txlog"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

const (
	// retryEvery is the pause before a dump is opened again, or a full disk is tried again.
	retryEvery = 50 * time.Millisecond
	// maxDumpFailures is about two seconds' worth.
	maxDumpFailures = 40
)

// intake copies a primary's transactions from its server into the log, and acknowledges them once they have a write quorum.
type intake struct {
	*run
	// permit holds the term in which entries may be appended. An append borrows it, and a suspension keeps it.
	permit   chan uint64
	unsynced bell
	witness  *compare.Witness
	// uuid is the run's own. Number is that of its last transaction in the log, or 0.
	uuid   binlog.UUID
	number uint64
	// taken is how far the log has the server's binlog.
	taken binlog.Position
	// warned is when it last logged that the brake is on.
	warned time.Time
	// stirs counts the events that it has read. Storing says that it waits for its log, whose faults are reported as such.
	stirs   atomic.Uint64
	storing atomic.Bool

	// The engine's mu guards the rest. Dump is nil while none is open.
	dump   *stream.Dump
	hangUp func()
	// waiting has the entries that the server has not been told of. It holds at most one for each of its sessions.
	waiting []waitingEntry
	// acknowledged is where, in the server's binlog, the last entry with a write quorum ends.
	acknowledged binlog.Position
	// lastStatement is the index of the last that an applier might not take, and syncedUpTo one up to which InnoDB is known to have all on disk.
	lastStatement, syncedUpTo uint64
	// prepared has the XA transactions that the binlog has prepared, and has not ended.
	prepared map[binlog.XID]bool
	// rollingBack is one that the binlog did not have, and that the guard is trying to roll back, or "".
	rollingBack binlog.XID
}

// arrival is a transaction that has passed its check. Text says that it is a statement which each follower runs by itself.
type arrival struct {
	stream.Transaction
	// checked is what followers are to get, or nil at the beginning of a file. It can be read until done is called.
	checked *binlog.Transaction
	done    func()
	text    bool
	// revives is as mayRevive has it.
	revives bool
}

type waitingEntry struct {
	index uint64
	end   binlog.Position
}

// suspend returns once the log takes nothing more, and is on disk.
func (in *intake) suspend() error {
	<-in.permit
	return in.log.Sync()
}

func (in *intake) resume(term uint64) { in.permit <- term }

// keepReading opens the dump again whenever it breaks. A server that has no dump only keeps its commits waiting.
func (in *intake) keepReading() {
	for failures := 0; ; failures++ {
		began := time.Now()
		err := in.read()
		if time.Since(began) > maxDumpFailures*retryEvery {
			failures = 0
		}
		if errors.Is(err, stream.ErrUnfit) || damagesLog(err) || failures >= maxDumpFailures {
			in.end(fmt.Errorf("reading the server's binlog: %w", err))
		}
		if !sched.Rest(in.ctx, retryEvery) {
			return
		}
	}
}

func (in *intake) read() error {
	e := in.e
	// Opening a dump acknowledges all before it, so it must not begin at the log's end.
	var from binlog.Position
	e.get(func() { from = in.acknowledged })
	dump, hangUp, err := in.process.OpenDump(in.ctx, from)
	if err != nil {
		return err
	}
	defer hangUp()
	defer context.AfterFunc(in.ctx, hangUp)()
	e.announce(func() { in.dump, in.hangUp = dump, hangUp })
	defer e.get(func() { in.dump = nil })
	for {
		in.heedBrake()
		if err := in.takeBatch(dump); err != nil {
			return err
		}
	}
}

func (in *intake) takeBatch(dump *stream.Dump) error {
	batch, err := in.gather(dump)
	if err != nil {
		return err
	}
	// Only the last can be long, and it goes into the log by itself.
	last := len(batch) - 1
	if batch[last].done != nil {
		defer batch[last].done()
	}
	if last > 0 && batch[last].isLong() {
		if err := in.appendWhenRoom(batch[:last]); err != nil {
			return err
		}
		batch = batch[last:]
	}
	return in.appendWhenRoom(batch)
}

func (t arrival) isLong() bool { return t.checked != nil && t.checked.Bytes > binlog.LongBytes }

func (in *intake) heedBrake() {
	const noticeable = 5 * time.Millisecond
	now, end := time.Now(), in.log.State().End.Index
	pause := max(in.e.brake.Pause(now, end), in.e.pacer.Pause(now, end))
	if pause >= noticeable && now.Sub(in.warned) > time.Minute {
		in.warned = now
		in.e.opts.Log.Warn("commits are being slowed, since a follower applies them too slowly to catch up")
	}
	if pause > 0 {
		sched.Rest(in.ctx, pause)
	}
}

// gather waits for a transaction, and returns those that have arrived and that an earlier dump has not brought.
func (in *intake) gather(dump *stream.Dump) (batch []arrival, err error) {
	due := binlog.GTID{Source: in.uuid, Number: in.number + 1}
	for size := uint64(0); batch == nil || size < txlog.BatchBytes && dump.More(); {
		var t arrival
		t.Transaction, err = dump.Next(func() { in.stirs.Add(1) })
		switch {
		case err != nil:
			return nil, err
		case !in.taken.Before(t.End):
			// An acknowledgement may have been lost while this dump was being opened.
			in.e.get(in.tellServer)
			continue
		case t.Number == 0:
		case t.GTID != due:
			return nil, fmt.Errorf("%w: %s came where %s was due", stream.ErrUnfit, t.GTID, due)
		default:
			if err := in.open(&t); err != nil {
				return nil, fmt.Errorf("%w: %w", stream.ErrUnfit, err)
			}
			due.Number, size = due.Number+1, size+max(t.Bytes, t.checked.Bytes)
		}
		batch = append(batch, t)
	}
	return batch, nil
}

// open checks a transaction that has just arrived. A long one is read from the server's own file.
func (in *intake) open(t *arrival) (err error) {
	var logged *binlog.Transaction
	if t.Events != nil {
		logged, err = binlog.Open(t.Events)
	} else {
		logged, t.done, err = in.process.OpenTransaction(t.End, t.Bytes)
	}
	if err != nil {
		return err
	}
	logged.Watch(func() error { in.stirs.Add(1); return in.ctx.Err() })
	if t.checked = logged; logged.GTID != t.GTID {
		err = fmt.Errorf("the server's file has %s in the place of %s", logged.GTID, t.GTID)
	} else {
		err = in.check(t)
	}
	if err = cmp.Or(logged.Err(), err); err != nil && t.done != nil {
		t.done()
	}
	return err
}

// check makes a transaction as followers are to get it, or says why they must not.
func (in *intake) check(t *arrival) (err error) {
	contents := t.checked.Contents
	t.revives = mayRevive(contents)
	thread, zone := contents.Session()
	switch statement, found := contents.Statement(); {
	case found && statement.XID() == "":
		t.text = true
		in.auditDue.ring()
		in.screen.NoteStatement(t.GTID, statement)
		in.noteRedefinition(statement.Text)
		err = in.briefly(func(ctx context.Context) (err error) {
			checked, err := in.screen.Check(ctx, t.checked)
			t.checked = cmp.Or(checked, t.checked)
			return err
		})
	case found && contents.Prepares():
		err = in.notePrepared(statement.XID())
	case found:
		in.e.get(func() { delete(in.prepared, statement.XID()) })
	}
	if err != nil || !t.checked.ChangesRows() {
		return err
	}
	needed, err := in.screen.CheckRows(thread, contents, in.briefly)
	if needed != "" && zone == "" {
		t.checked = t.checked.WithZone(needed)
	}
	if err == nil {
		t.checked, err = in.screen.CheckKeys(t.checked)
	}
	return err
}

// briefly runs work that may ask the server. That keeps every later commit waiting, so it gives up as soon as two probes would.
func (in *intake) briefly(work func(context.Context) error) error {
	return in.process.Unfrozen(func() error {
		ctx, cancel := child.WithTimeout(in.ctx, in.process, 2*child.ProbeTimeout)
		defer cancel()
		return work(ctx)
	})
}

// appendWhenRoom keeps the commits waiting while the disk is full.
func (in *intake) appendWhenRoom(batch []arrival) error {
	in.storing.Store(true)
	defer in.storing.Store(false)
	for {
		err := in.e.noteDisk(in.append(batch))
		if in.e.tellGuard(); !disk.IsFull(err) && !errors.Is(err, txlog.ErrOutrun) || !sched.Rest(in.ctx, retryEvery) {
			return err
		}
	}
}

func (in *intake) append(batch []arrival) (err error) {
	// A long transaction is spooled without the permit, for which a term change would wait. It is spooled again if one comes between.
	var frames []byte
	long, before := batch[0].isLong(), in.log.State().End
	if long {
		if frames, err = in.log.SpoolTransaction(shard.Position{Term: before.Term, Index: before.Index + 1}, batch[0].checked); err != nil {
			return err
		}
	}
	var at shard.Position
	select {
	case at.Term = <-in.permit:
		defer in.resume(at.Term)
	case <-in.ctx.Done():
		return in.ctx.Err()
	}
	end := in.log.State().End.Index
	at.Index = end
	var carried int
	entries := make([]waitingEntry, len(batch))
	for i, t := range batch {
		if t.checked != nil {
			at.Index, carried = at.Index+1, carried+int(t.Bytes)
		}
		if t.checked != nil && !long {
			events, err := t.checked.Whole()
			if err != nil {
				return err
			}
			frames = txlog.Entry{Position: at, Transaction: events}.AppendTo(frames)
		}
		entries[i] = waitingEntry{at.Index, t.End}
	}
	if err := in.log.Append(frames); err != nil {
		return err
	}
	in.unsynced.ring()
	for i, t := range batch {
		if t.text || t.revives {
			in.e.get(func() { in.lastStatement = entries[i].index })
		}
		if t.text {
			in.witness.Note(entries[i].index)
		}
	}
	in.number, in.taken = in.number+at.Index-end, batch[len(batch)-1].End
	in.carry(carried)
	in.e.set(func() {
		in.waiting = append(in.waiting, entries...)
		in.acknowledge(in.e.commit)
	})
	return nil
}

// behind reports whether the server's binlog has something that it should be reading, or it has no dump to acknowledge on.
func (in *intake) behind() bool {
	var taken binlog.Position
	var open bool
	in.e.get(func() {
		if taken, open = in.acknowledged, in.dump != nil; len(in.waiting) > 0 {
			taken = in.waiting[len(in.waiting)-1].end
		}
	})
	return !in.storing.Load() && (!open || !in.process.BinlogEndsAt(taken))
}

// keepSyncing runs beside the appends, so followers get entries without waiting for the primary's own disk.
func (in *intake) keepSyncing() {
	for in.unsynced.await(in.ctx) {
		if err := in.log.Sync(); err != nil {
			in.end(err)
		}
		in.e.tellGuard()
	}
}

// acknowledge lets the server commit the entries up to an index. The caller holds mu.
func (in *intake) acknowledge(commit uint64) {
	if n := sort.Search(len(in.waiting), func(i int) bool { return in.waiting[i].index > commit }); n > 0 {
		in.acknowledged, in.waiting = in.waiting[n-1].end, in.waiting[n:]
		in.tellServer()
	}
}

// tellServer does not wait. The caller holds mu.
func (in *intake) tellServer() {
	if in.dump != nil && in.dump.Acknowledge(in.acknowledged) != nil {
		// The next dump begins at that position, which says the same.
		in.dump = nil
		in.hangUp()
	}
}
