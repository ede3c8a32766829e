package unlogged

import (
	"context"
	"errors"
)

// ResetSequences is for a server that was just promoted, and has no client yet. Some releases of PostgreSQL replay an unlogged
// sequence's init fork only into their buffers, and then end recovery by copying its file, which is still blank.
// It calls progress after each step.
func (k *Keeper) ResetSequences(ctx context.Context, progress func()) error {
	blank := k.home.BlankUnlogged(k.data)
	if len(blank) == 0 {
		return nil
	}
	progress()
	defer progress()
	session := k.home.NewSession()
	defer session.Close()
	if _, err := session.Row(ctx, "checkpoint"); err != nil {
		return err
	}
	var err error
	for _, file := range blank {
		progress()
		err = errors.Join(err, k.home.ResetUnlogged(file))
	}
	return err
}
