package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
	"cellmend/internal/slotfile"
)

const (
	// publishEvery bounds how old the slots' positions are in a chunk, and so how much a consumer may get twice.
	publishEvery = 100 * time.Millisecond
	// offerEvery is how often chunks repeat the set's body.
	offerEvery = 2 * time.Second
	// finishLimit is how long the server may take to save a new slot, once it has logged the slot's start.
	finishLimit = 2 * time.Second

	// announceQuery makes a chunk flow from an idle primary.
	announceQuery = `set transaction read write; select pg_logical_emit_message(true, 'cellmend', 'slots')`
	// slotsQuery gives the end of the WAL, the next transaction, the guard's hold on the catalog, and each logical slot's position.
	slotsQuery = `select pg_current_wal_flush_lsn(), pg_snapshot_xmax(pg_current_snapshot()),
		coalesce(min(coalesce(catalog_xmin::text::bigint, 0)) filter (where slot_name = '` + server.CatalogSlot + `'), -1),
		string_agg(slot_name || ' ' || confirmed_flush_lsn, ' ') from pg_get_replication_slots()`
)

// slotKeeping is what an engine has in memory of its shard's slots. The engine's mu guards all but the channels.
type slotKeeping struct {
	slotView
	// usable names the slots that a primary has, or that a follower could take over.
	usable []string
	// announced has those of the last set that a record in the log has carried. offered is when publishedAt last moved.
	announced []server.SlotID
	offered   time.Time
	drops     unheardDrops
	// greeted says that a follower has started since then.
	greeted bool
	// unfinished is since when a slot has been in the making, with the server's count of alarms at unfinishedAt.
	unfinished   time.Time
	unfinishedAt uint64
	// publishing holds a value while the set is published.
	publishing chan struct{}
}

// slotReading is the answer to slotsQuery.
type slotReading struct {
	end  wal.LSN
	next uint64
	// held is 0 if nothing is, even where the guard's slot exists.
	held      server.XID
	holder    bool
	confirmed map[string]wal.LSN
}

// widen gives a recent transaction's number with its epoch.
func (r *slotReading) widen(xid server.XID) uint64 {
	return r.next + uint64(xid.Since(server.XID(r.next)))
}

// lacks reports whether the guard's hold leaves out catalog rows that the transaction xmin can see.
func (r *slotReading) lacks(xmin server.XID) bool { return r.held == 0 || xmin.Since(r.held) < 0 }

func (e *Engine) askSlots(ctx context.Context) (r slotReading, err error) {
	// A query that is cancelled would cost the shared session.
	row, err := e.session.Row(context.WithoutCancel(ctx), slotsQuery)
	if err != nil {
		return r, err
	}
	var held int64
	if _, err := fmt.Sscan(row[1]+" "+row[2], &r.next, &held); err != nil {
		return r, err
	}
	r.held, r.holder, r.confirmed = server.XID(max(held, 0)), held >= 0, map[string]wal.LSN{}
	for pair := range slices.Chunk(strings.Fields(row[3]), 2) {
		if r.confirmed[pair[0]], err = wal.ParseLSN(pair[1]); err != nil {
			return r, err
		}
	}
	r.end, err = wal.ParseLSN(row[0])
	return r, err
}

// keepPublishing runs for as long as the server is a primary's.
func (e *Engine) keepPublishing(ctx context.Context) {
	defer e.get(func() { e.slots.publishedAt = 0 })
	for reported := ""; ctx.Err() == nil; sched.Rest(ctx, publishEvery) {
		if err := e.publishSlots(ctx); err != nil && ctx.Err() == nil && err.Error() != reported {
			reported = err.Error()
			e.opts.Log.Warn("the logical slots can't be passed on to the standbys", "error", err)
		}
	}
}

// Greet implements guard.Greeter. The slots are announced again, or an idle shard's follower might never hear of them.
func (e *Engine) Greet() { e.get(func() { e.slots.greeted = true }) }

// coverSlots puts a record in the log that carries each slot that has been made or dropped, so that
// whoever then waits for a write quorum waits for those too.
func (e *Engine) coverSlots(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var announced []server.SlotID
	var leading bool
	if e.get(func() { announced, leading = e.slots.announced, e.leading }); !leading {
		return nil
	}
	present, err := e.presentSlots()
	if err != nil || slices.Equal(present, announced) {
		return err
	}
	return e.publishSlots(ctx)
}

// presentSlots identifies the server's lasting logical slots.
func (e *Engine) presentSlots() ([]server.SlotID, error) {
	states, _, err := e.home.LogicalSlots(currentData)
	return e.identifySlots(slotfile.Names(states)), err
}

func (e *Engine) identifySlots(names []string) (slots []server.SlotID) {
	for _, name := range names {
		slots = append(slots, e.home.IdentifySlot(currentData, name))
	}
	return slots
}

// slotsFinished reports whether the server has saved each new slot that it had logged by that count of
// alarms. A slot that stays unfinished is waiting for older transactions, and is logged again when those end.
func (e *Engine) slotsFinished(alarms uint64) (finished bool) {
	_, unfinished, _ := e.home.LogicalSlots(currentData) // coverSlots reports a failure
	e.get(func() {
		if s := &e.slots; s.unfinishedAt != alarms {
			s.unfinished, s.unfinishedAt = time.Now(), alarms
		}
		finished = !unfinished || time.Since(e.slots.unfinished) > finishLimit
	})
	return finished
}

// publishSlots brings the set up to date with the server's slots.
func (e *Engine) publishSlots(ctx context.Context) error {
	select {
	case e.slots.publishing <- struct{}{}:
		defer func() { <-e.slots.publishing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	v := e.look()
	var announced []server.SlotID
	e.get(func() { announced = e.slots.announced })
	// A slot that is made after this is announced the next time.
	present, err := e.presentSlots()
	if err != nil {
		return err
	}
	set, reading, err := e.readSlots(ctx, v.Slots != nil || len(announced) > 0 || e.holdsCatalog())
	if err != nil || reading == nil && v.SlotsOwn {
		return err
	}
	if reading == nil {
		// From here on, a slot that is left unpublished is one that no client has heard of.
		return e.amend(func(l *ledger) { l.SlotsOwn, l.LocalSlots = true, nil })
	}
	set = e.slots.drops.keep(set, v.slots.set)
	changed := !set.sameBody(v.Slots) || !v.SlotsOwn
	if changed {
		// A mapping file is written before its WAL, which nothing hurries to the disk.
		if len(without(set.mappings(), v.Slots.mappings())) > 0 {
			if err := e.bringIn(ctx, wal.LSN(math.MaxUint64)); err != nil {
				return err
			}
		}
		if err := (port{e: e}).awaitFlushed(ctx); err != nil {
			return err
		}
		if err := e.amend(func(l *ledger) { l.Slots, l.SlotsOwn, l.LocalSlots = set, true, set.names() }); err != nil {
			return err
		}
	}
	var greeted bool
	e.get(func() {
		greeted = e.slots.greeted && set != nil
		if e.slots.set, e.slots.greeted = set, false; changed || greeted || e.slots.publishedAt == 0 || time.Since(e.slots.offered) > offerEvery {
			e.slots.publishedAt, e.slots.offered = e.end, time.Now()
		}
	})
	if carried := set.identify(present, announced); greeted || !slices.Equal(announced, carried) {
		if _, err := e.session.Row(context.WithoutCancel(ctx), announceQuery); err != nil {
			e.get(func() { e.slots.greeted = e.slots.greeted || greeted })
			return err
		}
		e.get(func() { e.slots.announced = carried })
		e.listSlots()
		e.announce(func() {})
	}
	if xmin := set.oldestXmin(); xmin == 0 || !reading.lacks(xmin) {
		if err := e.holdCatalog(ctx, reading, xmin); err != nil {
			e.opts.Log.Debug("the hold on the catalog could not be moved, and will be tried again", "error", err)
		}
	}
	return nil
}

// readSlots returns the server's slots as of one instant, with the catalog held for them if it can be.
// It gives no reading if there are no slots, and there were none.
func (e *Engine) readSlots(ctx context.Context, had bool) (*slotSet, *slotReading, error) {
	states, _, err := e.home.LogicalSlots(currentData)
	if err != nil || len(states) == 0 && !had {
		return nil, nil, err
	}
	for ctx.Err() == nil {
		reading, err := e.askSlots(ctx)
		if err != nil {
			return nil, nil, err
		}
		set, err := e.describeSlots(ctx, states, &reading)
		// Whatever a slot needs is there for as long as its file says so. If that has changed, it may not have been.
		again, _, unread := e.home.LogicalSlots(currentData)
		if unread != nil || slices.EqualFunc(states, again, slices.Equal) {
			return set, &reading, errors.Join(err, unread)
		}
		states = again
	}
	return nil, nil, ctx.Err()
}

func (e *Engine) describeSlots(ctx context.Context, states []server.SlotState, reading *slotReading) (*slotSet, error) {
	var body slotBody
	for _, state := range states {
		body.Slots = append(body.Slots, sharedSlot{State: state})
	}
	bare := &slotSet{Body: &body}
	// The hold may have moved on while a new slot was unfinished. That slot has kept its own rows, so the hold can go back.
	if xmin := bare.oldestXmin(); xmin != 0 && reading.lacks(xmin) {
		_ = e.holdCatalog(ctx, reading, xmin) // the slots are then marked, and an alert names them
	}
	snapshots, err := fs.ReadDir(e.home.FS(), filepath.Join(currentData, server.SnapshotsDir))
	if err != nil {
		return nil, err
	}
	var commit wal.LSN
	e.get(func() { commit = e.commit })
	confirmed := make([]wal.LSN, len(states))
	for i, state := range states {
		slot := &body.Slots[i]
		if confirmed[i] = min(reading.confirmed[state.Name()], commit); !state.Valid() {
			continue
		}
		slot.Unheld = reading.lacks(state.CatalogXmin())
		if slot.SnapshotName = firstSnapshot(snapshots, state); slot.SnapshotName != "" {
			if slot.Snapshot, err = e.home.ReadFile(filepath.Join(currentData, server.SnapshotsDir, slot.SnapshotName)); err != nil {
				return nil, err
			}
		}
	}
	body.Mappings, err = e.liveMappings(ctx, reading, bare.bound(math.MaxUint64))
	return newSlotSet(body, confirmed), err
}

// liveMappings lists the server's mapping files, but for those of a rewrite that was aborted or lost in a
// crash. Decoding passes over such a file, and no other replica may ever get it.
func (e *Engine) liveMappings(ctx context.Context, r *slotReading, from wal.LSN) ([]string, error) {
	names, err := e.mappingsIn(serverMappings, from)
	makers := map[string]bool{}
	for _, name := range names {
		if maker := r.widen(server.MappingMaker(name)); maker < r.next {
			makers[fmt.Sprint(maker)] = true
		}
	}
	if err != nil || len(makers) == 0 {
		return names, err
	}
	row, err := e.session.Row(context.WithoutCancel(ctx), "select string_agg(maker::text, ' ') from unnest('{"+
		strings.Join(slices.Collect(maps.Keys(makers)), ",")+"}'::xid8[]) maker where pg_xact_status(maker) = 'aborted'")
	if err != nil {
		return nil, err
	}
	aborted := strings.Fields(row[0])
	return slices.DeleteFunc(names, func(name string) bool {
		return slices.Contains(aborted, fmt.Sprint(r.widen(server.MappingMaker(name))))
	}), nil
}

// firstSnapshot names the one that the server itself would begin to decode with, if it has any before the slot's first change.
func firstSnapshot(files []fs.DirEntry, state server.SlotState) (name string) {
	last := state.Confirmed()
	for _, file := range files {
		if at, ok := server.SnapshotAt(file.Name()); ok && state.Restart() <= at && at <= last {
			name, last = file.Name(), at
		}
	}
	return name
}

func (e *Engine) holdsCatalog() bool {
	held, _ := e.home.Exists(filepath.Join(currentData, server.SlotsDir, server.CatalogSlot)) // reading the slots reports a failure
	return held
}

// holdCatalog moves the guard's hold to xmin, or ends it if that is 0. It notes the outcome in the reading.
func (e *Engine) holdCatalog(ctx context.Context, r *slotReading, xmin server.XID) error {
	if xmin == 0 && r.holder {
		_, err := e.session.Row(context.WithoutCancel(ctx), "select pg_drop_replication_slot('"+server.CatalogSlot+"')")
		return err
	}
	if xmin == 0 || xmin == r.held {
		return nil
	}
	if !r.holder {
		if _, err := e.session.Row(context.WithoutCancel(ctx), "select pg_create_physical_replication_slot('"+server.CatalogSlot+"')"); err != nil {
			return err
		}
		r.holder = true
	}
	limited, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := e.home.Connect(limited, server.Local+" replication=true application_name=cellmend")
	if err != nil {
		return err
	}
	defer conn.Close(limited)
	if err := stream.HoldCatalog(limited, conn, server.CatalogSlot, r.end, r.widen(xmin), r.lacks(xmin)); err != nil {
		return err
	}
	// The server ignores feedback that it can't use, and says nothing.
	now, err := e.askSlots(ctx)
	r.held = now.held
	return err
}
