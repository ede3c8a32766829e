package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"

	"cellmend/internal/archivecmd"
	"cellmend/internal/postgres/wal"
)

// sharedLimits are the settings that a standby must have at least as high as its
// primary, each with its name in the control file. They are in the order of wal.Limits.
var sharedLimits = [len(wal.Limits{})]struct{ setting, field string }{
	{"max_connections", "max_connections setting"},
	{"max_worker_processes", "max_worker_processes setting"},
	{"max_wal_senders", "max_wal_senders setting"},
	{"max_prepared_transactions", "max_prepared_xacts setting"},
	{"max_locks_per_transaction", "max_locks_per_xact setting"},
}

// The guard takes a WAL sender for its relay, one to try a login, and two for each copy that it gives. The relay and the hold on the catalog also take a slot each.
const leastSenders, spareSlots = 6, 3

// RequireLimits has every later server start with limits that are at least this high.
func (l *Launcher) RequireLimits(least wal.Limits) {
	l.required.Store(new(least.Max(*cmp.Or(l.required.Load(), new(wal.Limits)))))
}

// Allows reports whether the server could replay the WAL of a primary with those limits.
func (p *Process) Allows(primary wal.Limits) bool { return p.limits.Max(primary) == p.limits }

// limitsOf returns those that a server has, given what raisedLimits returned for its configuration.
func limitsOf(configured map[string]string, raised []string) (limits wal.Limits) {
	pinned := archivecmd.ByName(raised)
	for i, limit := range sharedLimits {
		limits[i], _ = strconv.Atoi(cmp.Or(pinned[limit.setting], configured[limit.setting])) // the server's program gives plain numbers
	}
	return limits
}

// raisedLimits returns, as name=value, the settings that the configuration has too low for a standby to start on data, or for its guard to lead.
func (l *Launcher) raisedLimits(ctx context.Context, data string, configured map[string]string) (raised []string, err error) {
	names := []string{"wal_level", "max_replication_slots"}
	for _, limit := range sharedLimits {
		names = append(names, limit.setting)
	}
	control, unread := l.controlFields(ctx, data)
	slots, err := fs.ReadDir(l.FS(), filepath.Join(data, SlotsDir))
	logical, _, _ := l.LogicalSlots(data) // the server says what is wrong with a slot
	if err := errors.Join(unread, err); err != nil {
		return nil, err
	}
	needs := map[string]int{"max_replication_slots": len(slots) + spareSlots, "max_wal_senders": leastSenders}
	required := cmp.Or(l.required.Load(), new(wal.Limits))
	for i, limit := range sharedLimits {
		recorded, _ := strconv.Atoi(control[limit.field]) // the server says what is wrong with a file of another version
		needs[limit.setting] = max(needs[limit.setting], recorded, required[i])
	}
	for _, name := range names {
		value := configured[name]
		if has, err := strconv.Atoi(value); err == nil && has < needs[name] {
			raised = append(raised, fmt.Sprint(name, "=", needs[name]))
		} else if name == "wal_level" && value != "logical" && len(logical) > 0 {
			raised = append(raised, name+"=logical")
		} else if value == "minimal" {
			raised = append(raised, name+"=replica")
		}
	}
	return raised, nil
}

// LibrariesQuery gives the settings that say which libraries a server loads at its start.
const LibrariesQuery = Briefly + "select current_setting('shared_preload_libraries'), current_setting('dynamic_library_path')"

// Libraries returns what LibrariesQuery would give if a server started on the data now.
func (l *Launcher) Libraries(ctx context.Context, data string) ([]string, error) {
	names, err := l.configured(ctx, data, "shared_preload_libraries")
	path, failed := l.configured(ctx, data, "dynamic_library_path")
	return []string{names, path}, cmp.Or(err, failed)
}

// CheckSettings returns the server's own complaint if a line in its configuration files would keep it from starting.
func (l *Launcher) CheckSettings(ctx context.Context, data string) error {
	_, err := l.configured(ctx, data, "wal_level")
	return err
}
