package postgres

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"cellmend/internal/postgres/server"
)

// ownOverridesFile holds what ALTER SYSTEM has set on this replica, from before a rewind overwrites that until new data is in place.
const ownOverridesFile = "own-overrides"

// ownOverrides returns this replica's OverridesFile. It takes none from data that is damaged so far that it may be another cluster's.
func (e *Engine) ownOverrides(ctx context.Context, system uint64) ([]byte, error) {
	if saved, err := e.home.ReadFile(ownOverridesFile); !errors.Is(err, fs.ErrNotExist) {
		return saved, err
	}
	if control, err := e.home.ReadControl(ctx, currentData); err != nil || control.System != system {
		return nil, ctx.Err()
	}
	own, _ := e.home.ReadFile(filepath.Join(currentData, server.OverridesFile)) // a copy must cure a file that can't be read
	return own, nil
}

// saveOverrides comes before a rewind.
func (e *Engine) saveOverrides(ctx context.Context, system uint64) error {
	own, err := e.ownOverrides(ctx, system)
	if err != nil {
		return err
	}
	return e.home.Put(ownOverridesFile, own)
}

// keepOverrides gives copied data what ALTER SYSTEM has set on this replica, on top of what it has set on the source.
func (e *Engine) keepOverrides(ctx context.Context, data string, system uint64) error {
	own, err := e.ownOverrides(ctx, system)
	if err != nil {
		return err
	}
	return e.home.AddOverrides(data, own)
}

func settingDigest(name, value string) string {
	return fmt.Sprintf("%s=%x", name, sha256.Sum256([]byte(value)))
}

// refusedOverrides names the settings in the files that the server can't take, even by a restart. Reading the files marks those that wait for one.
const refusedOverrides = server.Briefly + `select from pg_show_all_file_settings() where seqno < 0;
	select string_agg(lower(name), ' ') from pg_file_settings
		where error is not null and lower(name) not in (select lower(name) from pg_settings where pending_restart)`

// inheritOverrides gives a new primary what ALTER SYSTEM had set on the last, at once or for its next start. A value of its own stays,
// unless a primary has had that and has since changed or reset it.
// It leaves out archiving, which has its own alerts, and which a failover may be meant to cure.
func (e *Engine) inheritOverrides(ctx context.Context, process *server.Process, left note) error {
	last := e.home.ParseOverrides(currentData, left.Settings)
	own, err := e.home.Overrides(currentData)
	declared := e.declaring.current.Load().names()
	stays := func(name, _ string) bool {
		has, set := own[name]
		wanted, given := last[name]
		return set && (given && has == wanted || !slices.Contains(left.Superseded, settingDigest(name, has))) ||
			strings.HasPrefix(name, "archive_") || slices.Contains(declared, name)
	}
	lacking, outdated := maps.Clone(last), maps.Clone(own)
	maps.DeleteFunc(lacking, stays)
	maps.DeleteFunc(outdated, stays)
	if err != nil || len(lacking)+len(outdated) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 4*probeTimeout)
	defer cancel()
	for _, name := range slices.Concat(e.expendable(ctx), server.ExpendableWords(last[server.ExpendableSetting])) {
		delete(lacking, name)
		delete(outdated, name)
	}
	e.declaring.writing.Lock()
	defer e.declaring.writing.Unlock()
	before, _ := e.home.ReadFile(overridesFile) // it has just been read, or there is none
	put := func() error {
		e.advance()
		return e.home.Put(overridesFile, server.WithOverrides(server.WithoutOverrides(before, outdated), server.OverrideLines(lacking)))
	}
	undo := func(why error) error { return errors.Join(why, e.home.Put(overridesFile, before), process.Reload()) }
	if err := put(); err != nil {
		return err
	}
	row, err := e.session.Row(ctx, refusedOverrides)
	if err != nil {
		return undo(err)
	}
	if refused := slices.DeleteFunc(strings.Fields(row[0]), func(name string) bool { _, is := lacking[name]; return !is }); len(refused) > 0 {
		e.opts.Log.Warn("settings of the last primary's are not valid here, and are left out", "settings", refused)
		for _, name := range refused {
			delete(lacking, name)
			delete(outdated, name)
		}
		err = put()
	}
	if err := errors.Join(err, process.Reload()); err != nil {
		return undo(err)
	}
	// One of them may be why the last primary was deposed.
	var settings []string
	for name, value := range lacking {
		settings = append(settings, name+"="+value)
	}
	if refusal := e.home.TryAsClient(ctx, settings); refusal != nil {
		return undo(refusal)
	}
	if err := e.tryLogin(ctx, process); err != nil {
		return undo(err)
	}
	e.opts.Log.Info("took over what ALTER SYSTEM had set on the last primary", "settings", slices.Sorted(maps.Keys(lacking)), "outdated", slices.Sorted(maps.Keys(outdated)))
	return nil
}
