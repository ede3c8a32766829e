package settings

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"

	"cellmend/internal/postgres/server"
)

// ALTER SYSTEM writes its file at once, and no rewind undoes that. So a primary that is cut off keeps a value which the shard has lost.
// These files let it tell such a value from one that was set on it as a standby, and drop it before it leads again.
const (
	// acknowledgedFile lasts for a term. It has the overrides as they were at its start, or when a quorum last had their note.
	acknowledgedFile = "acknowledged-overrides"
	// unacknowledgedFile has those that differed from it when the term ended.
	unacknowledgedFile = "unacknowledged-overrides"
)

// EndTerm is called once a primary's server has stopped. It may be repeated.
func (k *Keeper) EndTerm() error {
	k.acknowledging.Lock()
	defer k.acknowledging.Unlock()
	acknowledged, err := k.home.ReadFile(acknowledgedFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	file, unread := k.read(k.overrides)
	if err := errors.Join(err, unread); err != nil {
		return err
	}
	if added := k.beyond(file, acknowledged); len(added) > 0 {
		if err := k.home.Put(unacknowledgedFile, server.OverrideLines(added)); err != nil {
			return err
		}
	}
	return k.home.RemoveAll(acknowledgedFile)
}

// beginTerm comes once the last primary's settings have been taken over. The caller holds writing.
func (k *Keeper) beginTerm() error {
	k.acknowledging.Lock()
	defer k.acknowledging.Unlock()
	file, err := k.read(k.overrides)
	if err != nil {
		return err
	}
	if err := k.home.Put(acknowledgedFile, server.OverrideLines(k.beyond(file, k.owed.unacknowledged))); err != nil {
		return err
	}
	return k.home.RemoveAll(unacknowledgedFile)
}

func (k *Keeper) noteAcknowledged(file []byte) error {
	k.acknowledging.Lock()
	defer k.acknowledging.Unlock()
	return k.home.Put(acknowledgedFile, file)
}

// acknowledgeEdits does for an edit by hand what Replicate does for ALTER SYSTEM. The catalog must have the file's note.
// It reports whether there is nothing left to try again.
func (k *Keeper) acknowledgeEdits(ctx context.Context, file []byte) (done bool) {
	acknowledged, err := k.home.ReadFile(acknowledgedFile)
	if err != nil || len(k.beyond(file, acknowledged))+len(k.beyond(acknowledged, file)) == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, noteEvery)
	defer cancel()
	if k.opts.Replica.AwaitQuorum(ctx) != nil {
		return false
	}
	k.acknowledging.Lock()
	defer k.acknowledging.Unlock()
	// The term may have ended meanwhile, or a newer file have been acknowledged.
	lasts, _ := k.home.Exists(acknowledgedFile)
	now, err := k.read(k.overrides)
	return lasts && err == nil && bytes.Equal(now, file) && k.home.Put(acknowledgedFile, file) == nil
}

// beyond returns the values in one file of overrides that another lacks.
func (k *Keeper) beyond(file, other []byte) map[string]string {
	values, others := k.home.ParseOverrides(k.opts.Data, file), k.home.ParseOverrides(k.opts.Data, other)
	maps.DeleteFunc(values, func(name, value string) bool {
		had, set := others[name]
		return set && had == value
	})
	return values
}
