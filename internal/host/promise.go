package host

import (
	"errors"
	"fmt"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/guard/promise"
	"cellmend/internal/shard"
)

// holding is the highest promise that has been accepted for a replica.
type holding struct {
	*api.Promise
	// ownIntact and hostIntact say which promise files hold their part of it.
	ownIntact, hostIntact bool
}

func (h *Host) copies(id string) promise.Copies {
	l := h.opts.Layout
	data, witness := h.opts.ReplicaFS(id)
	return promise.Copies{Data: data, Host: h.opts.FS, Witness: witness, DataDir: l.DataDir(id), PromiseDir: l.PromiseDir(id), WitnessPath: l.WitnessPath(id)}
}

func (h *Host) identity(replica *api.Registration) *api.Identity {
	return shard.Identity(h.opts.Fleet, replica.GetShard(), replica.GetMember())
}

// promise establishes a replica's promise from the copies that are left, or
// returns promise.ErrTokenLost. It writes nothing.
func (h *Host) promise(s *seat, target *api.Identity) (holding, error) {
	id := target.GetReplica()
	// Its lock went with its directory, so an earlier run may be writing anything there.
	if !disk.Exists(h.opts.FS, h.opts.Layout.PlacementFile(id)) {
		return holding{}, fmt.Errorf("%w: %s was deleted or emptied", promise.ErrTokenLost, h.opts.Layout.Dir(id))
	}
	own, ownIntact, err := h.copies(id).Read()
	if err != nil {
		return holding{}, err
	}
	// This run is the only writer of the host's file, so its memory is as good.
	known := s.accepted
	hosts, err := promise.ReadHosts(h.opts.FS, h.opts.Layout.PromiseDir(id))
	if err != nil && (known == nil || !errors.Is(err, promise.ErrTokenLost)) {
		return holding{}, err
	}
	if err := shard.CheckIdentity(own.GetIdentity(), target); err != nil {
		return holding{}, fmt.Errorf("%w: %s holds another replica's", promise.ErrTokenLost, h.opts.Layout.PromiseDir(id))
	}
	hostIntact := err == nil && shard.CompareTokens(hosts.GetToken(), known.GetToken()) >= 0
	return holding{promise.Merge(own, promise.Merge(hosts, known)), ownIntact, hostIntact}, nil
}

// writePromise makes a promise durable in the host's own file.
func (a *attempt) writePromise(next *api.Promise) error {
	if err := promise.WriteHosts(a.opts.FS, a.opts.Layout.PromiseDir(a.id), next); err != nil {
		return err
	}
	a.accepted = next
	return nil
}

// restorePromise writes the file of a replica that is not running again, if it was lost.
func (a *attempt) restorePromise() error {
	held, err := a.promise(a.seat, a.change.GetTarget())
	if err != nil || held.ownIntact {
		return err
	}
	a.opts.Log.Warn("restoring a promise file from the data directory", "replica", a.id, "token", shard.FormatToken(held.GetToken()))
	return errors.Join(a.copies(a.id).Restore(held.Promise), a.opts.FS.SyncDir(a.opts.Layout.Dir(a.id)))
}

// upgrade gives promise files to the replicas that version 0.1 placed and never
// started. It does that once for a data directory: from then on, none is a loss.
func (h *Host) upgrade(placed []*api.Registration) error {
	if disk.Exists(h.opts.FS, h.opts.Layout.upgraded()) {
		return nil
	}
	for _, replica := range placed {
		if err := h.copies(replica.GetMember().GetId()).Create(h.identity(replica)); err != nil {
			return err
		}
	}
	if err := h.opts.FS.MkdirAll(h.opts.Layout.Data); err != nil {
		return err
	}
	return storeSlot(h.opts.FS, h.opts.Layout.upgraded(), []byte("promise files are made at placement"))
}
