package postgres

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	serverMappings = currentData + "/" + server.MappingsDir
	// keptMappings has links to the server's mapping files, which a standby with no slot of its own soon removes.
	keptMappings = current + "/" + mappingsDir
	mappingsDir  = "mappings"
)

// mappingsIn lists the mapping files in a directory that decoding from a position may need.
func (e *Engine) mappingsIn(dir string, from wal.LSN) (names []string, err error) {
	files, err := fs.ReadDir(e.home.FS(), dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if server.MappingAt(file.Name()) < from {
			continue
		}
		// An empty file is not in the WAL yet, and may never be.
		if info, err := file.Info(); err == nil && info.Size() > 0 {
			names = append(names, file.Name())
		}
	}
	return names, err
}

// linkMappings gives one directory each mapping file of another that a slot may need.
func (e *Engine) linkMappings(set *slotSet, from, to string) error {
	oldest := set.bound(math.MaxUint64)
	wanted, err := e.mappingsIn(from, oldest)
	if err != nil || len(wanted) == 0 {
		return err
	}
	has, err := e.mappingsIn(to, 0)
	if wanted = without(wanted, has); err != nil || len(wanted) == 0 {
		return err
	}
	err = e.home.MkdirAll(to, 0o700)
	for _, name := range wanted {
		err = errors.Join(err, e.home.RemoveAll(filepath.Join(to, name)), e.home.Link(filepath.Join(from, name), filepath.Join(to, name)))
	}
	return errors.Join(err, e.home.Sync(to))
}

// tendMappings keeps the mapping files that the shard's slots need, and no others.
func (e *Engine) tendMappings(set *slotSet) error {
	kept, err := e.mappingsIn(keptMappings, 0)
	for _, name := range kept {
		if server.MappingAt(name) < set.bound(math.MaxUint64) {
			err = errors.Join(err, e.home.Remove(filepath.Join(keptMappings, name)))
		}
	}
	if set == nil {
		return err
	}
	return errors.Join(err, e.linkMappings(set, serverMappings, keptMappings))
}

// lacks says why this replica could not decode for a slot, or returns "".
func (e *Engine) lacks(v view, slot sharedSlot) string {
	switch {
	case slices.Contains(e.clashingSlots(v), slot.State.Name()):
		return "this replica has a slot of its own by that name"
	case !slot.State.Valid():
		return ""
	case slot.Unheld:
		return "the primary could not keep the catalog rows that it needs, for want of a free slot or WAL sender"
	case slot.State.Restart() < v.log.Start():
		return "it needs WAL from before this replica's log begins"
	}
	for _, name := range v.slots.set.Body.Mappings {
		if server.MappingAt(name) < slot.State.Restart() {
			continue
		}
		kept, _ := e.home.Exists(filepath.Join(keptMappings, name))
		if replayed, _ := e.home.Exists(filepath.Join(serverMappings, name)); !kept && !replayed {
			return "this replica lacks " + filepath.Join(server.MappingsDir, name)
		}
	}
	return ""
}

// listSlots notes the slots that this replica has, if it leads, or would have once it was promoted.
func (e *Engine) listSlots() {
	v := e.look()
	var usable []string
	for _, slot := range v.slots.set.slots() {
		if v.SlotsOwn || e.lacks(v, slot) == "" {
			usable = append(usable, slot.State.Name())
		}
	}
	e.get(func() { e.slots.usable = usable })
}

// unheldAlert names the slots that a primary can't pass on.
func (e *Engine) unheldAlert() []string {
	var names []string
	v := e.look()
	for _, slot := range v.slots.set.slots() {
		if slot.Unheld && v.Led {
			names = append(names, slot.State.Name())
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []string{"the guard needs one free replication slot and WAL sender, or a failover would lose these logical slots: " + strings.Join(names, ", ")}
}

// plantSlots gives a standby that is about to be promoted its shard's slots, which takes a restart.
// A slot that it can't decode for is planted as invalid, so that its consumer gets an error and
// does not make it anew, and an alert names it until it is dropped. The caller holds changing.
func (e *Engine) plantSlots(ctx context.Context) error {
	v := e.look()
	if v.slots.set == nil {
		return nil
	}
	if err := e.awaitReplay(ctx, v.end); err != nil || len(e.slotsKept(v)) == len(v.slots.set.slots()) {
		return err
	}
	if err := e.tendMappings(v.slots.set); err != nil {
		return err
	}
	e.shutDown()
	// The last probe may be from before much of the replay, and the shutdown may have removed that WAL.
	start, err := e.home.ReadStart(ctx, currentData)
	if err == nil {
		err = e.writeSlots(v, max(start.Checkpoint, start.Reached))
	}
	return errors.Join(err, e.standBy())
}

// awaitReplay waits until the server has replayed the log, so that its shutdown makes the latest restartpoint. Replay makes the
// slots' mapping files. And to replay older WAL again can invalidate a slot, or spoil a clone. If replay is stuck, the promotion finds that out.
func (e *Engine) awaitReplay(ctx context.Context, end wal.LSN) error {
	if err := e.awaitServer(ctx, func() bool { return e.server.up || e.server.closed }); err != nil {
		return err
	}
	// One record can take long, as a clone's does on a slow disk. So replay is given up on only if there is a reason for it to stand still.
	err := e.awaitServer(ctx, func() bool {
		s := &e.server
		return s.replayed >= end || !s.up || s.paused || s.conninfo != server.Conninfo
	})
	if ctx.Err() != nil {
		return err
	}
	limited, cancel := whileAdvancing(ctx, idleLimit, e.promotionProgress)
	defer cancel()
	_ = e.awaitServer(limited, func() bool { return e.server.replayed >= end })
	return nil
}

// slotsKept names the slots that a replica which was the last to lead has still, and need not plant.
// One that is past its published position is planted if it can be, since an allowed poll may have gone unanswered.
// So is one that the server's own recovery has invalidated.
func (e *Engine) slotsKept(v view) (names []string) {
	if !v.SlotsOwn {
		return nil
	}
	states, _, _ := e.home.LogicalSlots(currentData) // one that can't be read is planted
	for _, state := range states {
		i := slices.Index(v.slots.set.names(), state.Name())
		if i < 0 {
			continue
		}
		shared := v.slots.set.slots()[i]
		if state.Confirmed() <= v.slots.set.confirmed(i) && state.Valid() || !shared.State.Valid() || e.lacks(v, shared) != "" {
			names = append(names, state.Name())
		}
	}
	return names
}

// xminNeeded returns the oldest transaction whose view of the catalog decoding can ask for, or 0 if that is not known.
//
// A new slot claims more: the view of the oldest transaction in any database, though a vacuum in its own may
// have removed that already. From version 16, a standby that replays such a vacuum invalidates the slot.
func (s sharedSlot) xminNeeded(v view) server.XID {
	if !s.State.Valid() {
		return 0
	}
	// Decoding builds a snapshot from this transaction on, unless it finds a saved one.
	next, err := v.log.FirstUnbegun(s.State.Restart(), min(s.State.Confirmed(), v.end))
	if err != nil || next == 0 {
		return 0
	}
	if saved := server.SnapshotXmin(s.Snapshot); s.SnapshotName != "" && (saved == 0 || saved.Since(server.XID(next)) < 0) {
		return saved
	}
	return server.XID(next)
}

// shutDown stops the server cleanly, so that its next start has no files to sync, and the least WAL to replay.
func (e *Engine) shutDown() {
	// The shutdown gives up by itself if it hangs, so until it ends it counts as progress.
	var ticker task
	ticker.start(e.life, func(ctx context.Context) {
		for sched.Rest(ctx, probeEvery) {
			e.get(func() { e.health.recovered++ })
		}
	})
	defer ticker.stop()
	e.get(func() { e.server.parting = true })
	e.supervisor.stop()
}

// writeSlots writes what the slots need before the slots themselves. The server is stopped.
func (e *Engine) writeSlots(v view, replayed wal.LSN) error {
	set := v.slots.set
	// A name that clashes must still do so if this promotion fails.
	shared := without(set.names(), e.clashingSlots(v))
	err := e.amend(func(l *ledger) { l.LocalSlots = append(without(l.LocalSlots, shared), shared...) })
	if err := errors.Join(err, e.linkMappings(set, keptMappings, serverMappings)); err != nil {
		return err
	}
	if err := e.restoreWAL(v, max(v.log.Start(), set.bound(replayed)), replayed); err != nil {
		return err
	}
	kept := e.slotsKept(v)
	for i, slot := range set.slots() {
		if slices.Contains(kept, slot.State.Name()) {
			continue
		}
		state := slot.State.Advanced(set.Confirmed[i])
		why := e.lacks(v, slot)
		// Some consumers acknowledge one byte more than they have heard. Every record ends at a multiple of 8.
		if state.Confirmed()&^7 > v.end {
			why = "its consumer has acknowledged changes that the log no longer has"
		}
		if why != "" {
			e.opts.Log.Error("a logical slot is lost: drop it, and have its consumer start again", "slot", state.Name(), "cause", why)
			state = state.Invalidated()
		} else if state = state.Needing(slot.xminNeeded(v)); slot.SnapshotName != "" {
			err = e.home.Put(filepath.Join(currentData, server.SnapshotsDir, slot.SnapshotName), slot.Snapshot)
		}
		if err != nil {
			return err
		}
		if err := e.home.PutSlot(currentData, state); err != nil {
			return err
		}
	}
	return nil
}

// restoreWAL puts back into pg_wal the whole segments between two positions that the server has removed, or never had.
func (e *Engine) restoreWAL(v view, from, to wal.LSN) error {
	size := wal.LSN(v.SegmentSize)
	for at := v.SegmentSize.Floor(from); at+size <= min(to, v.end); at += size {
		// Decoding reads a segment under the name of the last timeline in it.
		path := filepath.Join(serverWALDir, e.serverWAL(v.eraAt(at+size).Timeline).Name(at))
		if present, err := e.home.Exists(path); err != nil {
			return err
		} else if present {
			continue
		}
		content, err := v.log.Read(at, at+size)
		if err != nil || len(content) < int(size) {
			return errors.Join(errors.New("the log lacks "+path), err)
		}
		if err := e.home.Put(path, content); err != nil {
			return err
		}
		e.get(func() { e.health.recovered++ })
	}
	return nil
}
