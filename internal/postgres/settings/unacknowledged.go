package settings

import (
	"bytes"
	"context"
	"errors"
	"maps"

	"cellmend/internal/postgres/server"
)

// ALTER SYSTEM writes its file at once, and no rewind undoes that. So a primary that is cut off keeps a value which the shard has lost.
// These files let it tell such a value from one that was set on it as a standby, and drop it before it leads again.
const (
	// acknowledgedFile lasts for a term. It has the overrides as they were at its start, or when a quorum last had their note.
	acknowledgedFile = "acknowledged-overrides"
	// unacknowledgedFile has those that differ from it, and outlasts the term.
	unacknowledgedFile = "unacknowledged-overrides"
)

// EndTerm is called once a primary's server has stopped. It may be repeated.
func (k *Keeper) EndTerm() error {
	k.acknowledging.Lock()
	defer k.acknowledging.Unlock()
	if err := k.storeUnacknowledged(); err != nil {
		return err
	}
	k.inTerm = false
	return k.home.RemoveAll(acknowledgedFile)
}

// storeUnacknowledged brings unacknowledgedFile up to date. The caller holds acknowledging.
// A guard that has started since the term leaves it alone, because an operator may have edited the stopped server's file, and that edit must stay.
func (k *Keeper) storeUnacknowledged() error {
	if !k.inTerm {
		return nil
	}
	acknowledged, err := k.read(acknowledgedFile)
	file, unread := k.read(k.overrides)
	stored, unknown := k.read(unacknowledgedFile)
	if err := errors.Join(err, unread, unknown); err != nil {
		return err
	}
	if added := server.OverrideLines(k.beyond(file, acknowledged)); !bytes.Equal(added, stored) {
		return k.home.Put(unacknowledgedFile, added)
	}
	return nil
}

// noteChanges comes before any wait for a quorum, since the guard may not outlive that wait.
func (k *Keeper) noteChanges() {
	k.acknowledging.Lock()
	defer k.acknowledging.Unlock()
	if err := k.storeUnacknowledged(); err != nil {
		k.opts.Log.Warn("an ALTER SYSTEM that a failover loses would stay on this replica", "error", err)
	}
}

// beginTerm comes once the last primary's settings have been taken over. The caller holds writing.
func (k *Keeper) beginTerm() error {
	k.acknowledging.Lock()
	defer k.acknowledging.Unlock()
	file, err := k.read(k.overrides)
	if err != nil {
		return err
	}
	err = k.home.Put(acknowledgedFile, server.OverrideLines(k.beyond(file, k.owed.unacknowledged)))
	k.inTerm = err == nil
	return errors.Join(err, k.storeUnacknowledged())
}

func (k *Keeper) noteAcknowledged(file []byte) error {
	k.acknowledging.Lock()
	defer k.acknowledging.Unlock()
	return errors.Join(k.home.Put(acknowledgedFile, file), k.storeUnacknowledged())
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
	now, err := k.read(k.overrides)
	return k.inTerm && err == nil && bytes.Equal(now, file) && k.home.Put(acknowledgedFile, file) == nil && k.storeUnacknowledged() == nil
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
