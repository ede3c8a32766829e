package settings

import (
	"context"
	"errors"
	"io/fs"
)

// savedOverridesFile holds what ALTER SYSTEM has set on this replica, from before a rewind overwrites that until new data is in place.
const savedOverridesFile = "own-overrides"

// ownOverrides returns this replica's file of overrides. It takes none from data
// that is so damaged that it may not be of the cluster with this system identifier.
func (k *Keeper) ownOverrides(ctx context.Context, system uint64) ([]byte, error) {
	if saved, err := k.home.ReadFile(savedOverridesFile); !errors.Is(err, fs.ErrNotExist) {
		return saved, err
	}
	if control, err := k.home.ReadControl(ctx, k.opts.Data); err != nil || control.System != system {
		return nil, ctx.Err()
	}
	own, _ := k.home.ReadFile(k.overrides) // a copy must cure a file that can't be read
	return own, nil
}

// SaveOverrides comes before a rewind.
func (k *Keeper) SaveOverrides(ctx context.Context, system uint64) error {
	own, err := k.ownOverrides(ctx, system)
	if err != nil {
		return err
	}
	return k.home.Put(savedOverridesFile, own)
}

// RestoreOverrides gives rewound or copied data what ALTER SYSTEM has set on this replica, on top of what it has set on the source.
func (k *Keeper) RestoreOverrides(ctx context.Context, data string, system uint64) error {
	own, err := k.ownOverrides(ctx, system)
	if err != nil {
		return err
	}
	return k.home.AddOverrides(data, own)
}

// ForgetOverrides removes what SaveOverrides kept, once the new data has it.
func (k *Keeper) ForgetOverrides() error { return k.home.RemoveAll(savedOverridesFile) }
