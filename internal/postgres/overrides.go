package postgres

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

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
