package settings

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

const (
	// refusedQuery names the settings in the files that the server can't take, even by a restart.
	// Its first statement reads the files, which marks those that wait for one.
	refusedQuery = server.Briefly + `select from pg_show_all_file_settings() where seqno < 0;
		select string_agg(lower(name), ' ') from pg_file_settings
			where error is not null and lower(name) not in (select lower(name) from pg_settings where pending_restart)`

	// maxFailedLogins is how often a login may fail with the last primary's settings before those are taken for the cause.
	maxFailedLogins = 3
	// takeOverPatience is how long a primary tries before it says that it needs help.
	takeOverPatience = 15 * time.Second
)

// inheritance is a new primary's debt to the last one's note. It lasts until the note's settings have been taken over.
type inheritance struct {
	// own has the overrides as they were at the promotion. One that has changed since is newer than the note.
	own map[string]string
	// unacknowledged is what unacknowledgedFile had.
	unacknowledged []byte
	failedLogins   int
}

// Debt keeps clients out of a primary that has yet to take over the last one's settings.
type Debt struct {
	keeper *Keeper
	state  atomic.Int32
}

// These are the states of a Debt.
const (
	paid int32 = iota
	keepsClientsOut
	// failing says that the cause is in this replica, so that another should lead.
	failing
	// obstructed says that it is in the catalog, as a prepared transaction's lock is. Only a superuser's session can end that.
	obstructed
)

// Ready reports whether a primary may take any client. It does not wait, and nor do Obstructed and Failure.
func (d *Debt) Ready() bool {
	state := d.state.Load()
	return state == paid || state == obstructed
}

// Obstructed reports whether it may take only superusers.
func (d *Debt) Obstructed() bool { return d.state.Load() == obstructed }

// Failure says why it has long taken no client, or returns "".
func (d *Debt) Failure() string {
	if d.state.Load() != failing {
		return ""
	}
	return "it can't take over what ALTER SYSTEM had set on the last primary: this replica's log has the cause"
}

// Pay tries again what failed in TakeOver, until that succeeds or ctx ends.
func (d *Debt) Pay(ctx context.Context) {
	k := d.keeper
	defer k.opts.Replica.Changed()
	for began, pause := time.Now(), overridesEvery; d.state.Load() != paid && sched.Rest(ctx, pause); {
		err := k.updateNote(ctx, k.opts.Session) // TakeOver has logged the cause
		if time.Since(began) < takeOverPatience {
			continue
		}
		next := failing
		if pause = noteEvery; server.Blocked(err) || errors.Is(err, errNoteUnread) {
			next = obstructed
		}
		if was := d.state.Load(); was != paid && was != next && d.state.CompareAndSwap(was, next) {
			k.opts.Replica.Changed()
		}
	}
}

// TakeOver gives a server that has just been promoted what ALTER SYSTEM had set on the last primary, at once or for its next start.
// The term's first confirmation covers the note that it then writes. If it fails, clients wait for Debt.Pay.
func (k *Keeper) TakeOver(ctx context.Context) {
	own, _ := k.home.Overrides(k.opts.Data) // settle fails on a file that can't be read
	select {
	case k.noting <- struct{}{}:
		k.owed = &inheritance{own: own}
		k.leftOut.Store(nil)
		k.Debt.state.Store(keepsClientsOut)
		<-k.noting
	case <-ctx.Done():
		return
	}
	if err := k.updateNote(ctx, k.opts.Session); err != nil {
		k.opts.Log.Warn("the last primary's settings have yet to be taken over", "error", err)
	}
}

// settle takes over the settings of a note, unless they are this replica's own. The caller holds noting.
func (k *Keeper) settle(ctx context.Context, last note) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	k.writing.Lock()
	defer k.writing.Unlock()
	before, err := k.read(k.overrides)
	if err == nil {
		k.owed.unacknowledged, err = k.read(unacknowledgedFile)
	}
	// The file of the note's author is at least as new as the note, unless it has been lost.
	if err == nil && (last.Author != k.opts.Author() || len(before) == 0) {
		err = k.inherit(ctx, last, before)
	}
	if err == nil {
		if err := k.beginTerm(); err != nil {
			k.opts.Log.Warn("an ALTER SYSTEM that a failover loses would stay on this replica", "error", err)
		}
		k.owed = nil
		k.Debt.state.Store(paid)
	}
	return err
}

// differences returns the note's values that the overrides lack, and the overrides that the note has changed or reset.
func (k *Keeper) differences(last note, overrides []byte) (lacking, outdated map[string]string) {
	lacking, outdated = k.home.ParseOverrides(k.opts.Data, last.Settings), map[string]string{}
	own, former, d := k.home.ParseOverrides(k.opts.Data, overrides), last.former(), k.declaration.Load()
	sure := k.beyond(overrides, k.owed.unacknowledged)
	for name, value := range own {
		if wanted, given := lacking[name]; given && wanted == value {
			delete(lacking, name)
		} else if _, kept := sure[name]; given || former[name] != "" || !kept {
			outdated[name] = value
		}
	}
	stays := func(name, _ string) bool { return d.declares(name) || own[name] != k.owed.own[name] }
	maps.DeleteFunc(lacking, stays)
	maps.DeleteFunc(outdated, stays)
	return lacking, outdated
}

// inherit brings a file of overrides into line with a note. If it fails, the file is as before. The caller holds noting and writing.
func (k *Keeper) inherit(ctx context.Context, last note, before []byte) error {
	lacking, outdated := k.differences(last, before)
	if len(lacking)+len(outdated) == 0 {
		return nil
	}
	leaveOut := func(names ...string) {
		for _, name := range names {
			delete(lacking, name)
			delete(outdated, name)
		}
	}
	perMachine, err := k.perMachine(ctx, last)
	process := k.opts.Replica.Snapshot().Process
	if err != nil || process == nil {
		return errors.Join(err, errors.New("the server can't say which settings are each machine's own"))
	}
	leaveOut(perMachine...)
	// A setting that shuts clients out may be why the last primary was deposed.
	for name, value := range lacking {
		if k.home.TryAsClient(ctx, []string{name + "=" + value}) != nil {
			k.opts.Log.Warn("no client could log in with a setting of the last primary's, so it is left out", "setting", name)
			leaveOut(name)
		}
	}
	put := func() error { return k.putOverrides(before, lacking, outdated) }
	undo := func(why error) error { return errors.Join(why, k.home.Put(k.overrides, before), process.Reload()) }
	if err := put(); err != nil {
		return undo(err)
	}
	row, err := k.opts.Session.Row(ctx, refusedQuery)
	if err != nil {
		return undo(err)
	}
	refused := slices.DeleteFunc(strings.Fields(row[0]), func(name string) bool { _, inherited := lacking[name]; return !inherited })
	if len(refused) > 0 {
		leaveOut(refused...)
		err = put()
	}
	if err := errors.Join(err, process.Reload()); err != nil {
		return undo(err)
	}
	if err := k.opts.Replica.TryLogin(ctx, process); err != nil {
		if k.owed.failedLogins++; k.owed.failedLogins < maxFailedLogins {
			return undo(err)
		}
		k.reportLeftOut(append(refused, slices.Collect(maps.Keys(lacking))...))
		return undo(nil)
	}
	k.reportLeftOut(refused)
	k.opts.Log.Info("took over what ALTER SYSTEM had set on the last primary",
		"settings", slices.Sorted(maps.Keys(lacking)), "outdated", slices.Sorted(maps.Keys(outdated)))
	return nil
}

// perMachine names the settings that the operator has listed as each replica's own, here or on the last primary.
func (k *Keeper) perMachine(ctx context.Context, last note) ([]string, error) {
	// Only a new session has what ALTER ROLE has set.
	session := k.home.NewSession()
	defer session.Close()
	row, err := session.Row(ctx, "select current_setting('"+server.ExpendableSetting+"', true)")
	if err != nil {
		return nil, err
	}
	noted := k.home.ParseOverrides(k.opts.Data, last.Settings)[server.ExpendableSetting]
	return slices.Concat(server.ExpendableWords(row[0]), server.ExpendableWords(noted), server.Expendable(k.ServerSettings())), nil
}

func (k *Keeper) reportLeftOut(names []string) {
	if slices.Sort(names); len(names) > 0 {
		k.leftOut.Store(&names)
	}
}

// LeftOut is a primary's alert that it could not take over some of the last one's settings, or nothing. The next ALTER SYSTEM ends it.
func (k *Keeper) LeftOut() string {
	if k.Debt.Obstructed() {
		return "what ALTER SYSTEM had set on the last primary is not in force here yet, so only superusers may log in: this replica's log has the cause"
	}
	names := k.leftOut.Load()
	if names == nil {
		return ""
	}
	return fmt.Sprintf("what ALTER SYSTEM had set on the last primary does not work here, and is left out for %s: set or reset that again",
		strings.Join(*names, ", "))
}
