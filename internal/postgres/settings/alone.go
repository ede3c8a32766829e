package settings

import (
	"context"
	"maps"
	"slices"

	"cellmend/internal/postgres/server"
)

// TakeOverAlone is TakeOver for data that is promoted as it leaves its replica. It needs only the Home, Session, Data and Log of
// the options. It tries no setting, since the operator starts the next server, and hears from that what it can't take.
func TakeOverAlone(ctx context.Context, opts Options, secret string) error {
	opts.Replica, opts.LibraryColumns = leaving{secret: secret}, "'', ''"
	k, err := Open(opts)
	if err != nil {
		return err
	}
	last, _, err := k.readNote(ctx, opts.Session)
	if err != nil {
		return err
	}
	before, err := k.read(k.overrides)
	if err != nil {
		return err
	}
	k.owed = &inheritance{own: k.home.ParseOverrides(opts.Data, before)}
	if k.owed.unacknowledged, err = k.read(unacknowledgedFile); err != nil {
		return err
	}
	perMachine, err := k.perMachine(ctx, last)
	if err != nil {
		return err
	}
	lacking, outdated := k.differences(last, before)
	stays := func(name, _ string) bool { return slices.Contains(perMachine, name) }
	maps.DeleteFunc(lacking, stays)
	maps.DeleteFunc(outdated, stays)
	return k.putOverrides(before, lacking, outdated)
}

// putOverrides writes a file of overrides anew, with some values added and others taken out.
func (k *Keeper) putOverrides(before []byte, lacking, outdated map[string]string) error {
	return k.home.Put(k.overrides, server.WithOverrides(server.WithoutOverrides(before, outdated), server.OverrideLines(lacking)))
}

// leaving is as much of a Replica as reading a note needs.
type leaving struct {
	Replica
	secret string
}

func (l leaving) Snapshot() Snapshot { return Snapshot{HasData: true, Secret: l.secret} }
