package slots

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// slotsQuery gives the end of the WAL, the next transaction, the guard's hold on the catalog, and each logical slot's position.
const slotsQuery = `select pg_current_wal_flush_lsn(), pg_snapshot_xmax(pg_current_snapshot()),
		coalesce(min(coalesce(catalog_xmin::text::bigint, 0)) filter (where slot_name = '` + server.CatalogSlot + `'), -1),
		string_agg(slot_name || ' ' || confirmed_flush_lsn, ' ') from pg_get_replication_slots()`

// reading is the answer to slotsQuery.
type reading struct {
	end  wal.LSN
	next uint64
	// held is 0 if nothing is, even where the guard's slot exists.
	held      server.XID
	holder    bool
	confirmed map[string]wal.LSN
}

// widen gives a recent transaction's number with its epoch.
func (r *reading) widen(xid server.XID) uint64 {
	return r.next + uint64(xid.Since(server.XID(r.next)))
}

// lacks reports whether the guard's hold leaves out catalog rows that the transaction xmin can see.
func (r *reading) lacks(xmin server.XID) bool { return r.held == 0 || xmin.Since(r.held) < 0 }

func (k *Keeper) ask(ctx context.Context) (r reading, err error) {
	// A query that is cancelled would cost the shared session.
	row, err := k.row(ctx, slotsQuery)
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

// read returns the server's slots as of one instant, with the catalog held for them if it can be.
// It gives no reading if there are no slots, and there were none.
func (k *Keeper) read(ctx context.Context, had bool) (*Set, *reading, error) {
	states, _, err := k.home.LogicalSlots(k.data)
	if err != nil || len(states) == 0 && !had {
		return nil, nil, err
	}
	for ctx.Err() == nil {
		now, err := k.ask(ctx)
		if err != nil {
			return nil, nil, err
		}
		set, err := k.describe(ctx, states, &now)
		// Whatever a slot needs is there for as long as its file says so. If that has changed, it may not have been.
		again, _, unread := k.home.LogicalSlots(k.data)
		if unread != nil || slices.EqualFunc(states, again, slices.Equal) {
			return set, &now, errors.Join(err, unread)
		}
		states = again
	}
	return nil, nil, ctx.Err()
}

func (k *Keeper) describe(ctx context.Context, states []server.SlotState, now *reading) (*Set, error) {
	var body setBody
	for _, state := range states {
		body.Slots = append(body.Slots, sharedSlot{State: state})
	}
	bare := &Set{Body: &body}
	// The hold may have moved on while a new slot was unfinished. That slot has kept its own rows, so the hold can go back.
	if xmin := bare.oldestXmin(); xmin != 0 && now.lacks(xmin) {
		_ = k.holdCatalog(ctx, now, xmin) // the slots are then marked, and an alert names them
	}
	snapshots, err := fs.ReadDir(k.home.FS(), filepath.Join(k.data, server.SnapshotsDir))
	if err != nil {
		return nil, err
	}
	commit := k.replica.View().Commit
	confirmed := make([]wal.LSN, len(states))
	for i, state := range states {
		slot := &body.Slots[i]
		if confirmed[i] = min(now.confirmed[state.Name()], commit); !state.Valid() {
			continue
		}
		slot.Unheld = now.lacks(state.CatalogXmin())
		if slot.SnapshotName = firstSnapshot(snapshots, state); slot.SnapshotName != "" {
			if slot.Snapshot, err = k.home.ReadFile(filepath.Join(k.data, server.SnapshotsDir, slot.SnapshotName)); err != nil {
				return nil, err
			}
		}
	}
	body.Mappings, err = k.liveMappings(ctx, now, bare.oldestWAL())
	return newSet(body, confirmed), err
}

// liveMappings lists the server's mapping files, but for those of a rewrite that was aborted or lost in a
// crash. Decoding passes over such a file, and no other replica may ever get it.
func (k *Keeper) liveMappings(ctx context.Context, r *reading, from wal.LSN) ([]string, error) {
	names, err := k.Mappings.InServer(from)
	makers := map[string]bool{}
	for _, name := range names {
		if maker := r.widen(server.MappingMaker(name)); maker < r.next {
			makers[fmt.Sprint(maker)] = true
		}
	}
	if err != nil || len(makers) == 0 {
		return names, err
	}
	row, err := k.row(ctx, "select string_agg(maker::text, ' ') from unnest('{"+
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
