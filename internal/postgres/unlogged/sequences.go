package unlogged

import (
	"context"
	"errors"
)

// ResetSequences is for a database that nobody has entered since its server was promoted. Some releases of PostgreSQL replay an
// unlogged sequence's init fork only into their buffers, and then end recovery by copying its file, which is still blank.
func (k *Keeper) ResetSequences(ctx context.Context, database uint32) error {
	blank := k.home.BlankUnlogged(k.data, database)
	if len(blank) == 0 {
		return nil
	}
	session := k.home.NewSession()
	defer session.Close()
	if _, err := session.Row(ctx, "checkpoint"); err != nil {
		return err
	}
	var err error
	for _, file := range blank {
		err = errors.Join(err, k.home.ResetUnlogged(file))
	}
	return err
}
