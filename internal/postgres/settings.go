package postgres

import (
	"context"
	"fmt"

	"cellmend/api"
	"cellmend/internal/postgres/access"
	"cellmend/internal/postgres/collation"
	"cellmend/internal/postgres/objects"
	"cellmend/internal/postgres/port"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/settings"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/postgres/unlogged"
)

const archiveNeverBegan = "ALTER SYSTEM had turned archive_mode on for an earlier primary, and it is off on this one: " +
	"set it on every replica and roll, or run ALTER SYSTEM SET archive_mode = off here"

// settingsReplica is the engine as a settings.Replica, and as the unlogged.Operator.
type settingsReplica struct{ e *Engine }

// openSettings needs the keeper of the access rules.
func (e *Engine) openSettings() (err error) {
	e.unlogged = unlogged.New(e.home, currentData, settingsReplica{e})
	e.home.PermitInitFork = e.unlogged.Permits
	e.commitDefaults = settings.NewCommitDefaults(e.access)
	e.settings, err = settings.Open(settings.Options{
		Replica: settingsReplica{e}, Rules: e.access, Unlogged: e.unlogged, Home: e.home, Session: e.session, Data: currentData,
		Author: settingsReplica{e}.author, Given: e.opts.Settings, LibraryColumns: collation.LibraryColumns, Log: e.opts.Log,
	})
	e.objects = objects.New(objects.Options{
		Home: e.home, Session: e.session, Wanted: e.settings.Objects, NoneWanted: e.settings.DeclaresNoObjects,
		AwaitQuorum: settingsReplica{e}.AwaitQuorum, Changed: settingsReplica{e}.Changed, Log: e.opts.Log,
		Revoked: func() map[server.RoleKey]server.LoginChange { return e.backups.revoked() },
	})
	return err
}

func (r settingsReplica) Snapshot() (now settings.Snapshot) {
	e := r.e
	e.get(func() {
		now = settings.Snapshot{Process: e.server.process, Up: e.server.Up, Leading: e.leading, Serving: e.commits.Serving()}
		if e.ledger != nil {
			now.HasData, now.Secret, now.Standby = true, string(e.ledger.Secret), e.server.Up && !e.leading && !e.ledger.Led
		}
	})
	return now
}

// author changes with each restore, which brings back a backup's file of overrides beside a later note.
func (r settingsReplica) author() string {
	if term := r.e.look().lastRestore().Term; term != 0 {
		return fmt.Sprintf("%s since term %d", r.e.opts.Dir, term)
	}
	return r.e.opts.Dir
}

func (r settingsReplica) Changed() { r.e.announce(func() {}) }

func (r settingsReplica) ServerSettings() []string { return r.e.settings.ServerSettings() }

func (r settingsReplica) AwaitQuorum(ctx context.Context) error {
	return r.e.commits.AwaitFlushed(ctx)
}

func (r settingsReplica) TryLogin(ctx context.Context, process *server.Process) error {
	r.e.advance()
	return supervisor.TryLogin(ctx, r.e.home.Connector, process)
}

func (r settingsReplica) CompareLibraries(ctx context.Context, primary, own settings.Libraries) {
	r.judgeCollation(ctx, primary, own, func() {})
}

// Declared implements engine.Declarer.
func (r settingsReplica) Declared() *api.Declared {
	report := r.e.settings.Declared()
	r.e.get(func() {
		if r.e.leading {
			report = r.e.objects.Report(report)
		}
	})
	return report
}

// Vet implements engine.Vetter.
func (r settingsReplica) Vet(request *api.VetRequest) (objections []string, err error) {
	r.e.opts.Sched.Outside(func() {
		ctx, cancel := context.WithTimeout(r.e.life, r.e.t.Lead())
		defer cancel()
		objections, err = r.e.settings.Vet(ctx, request)
	})
	return objections, err
}

// Declare implements engine.Declarer.
func (r settingsReplica) Declare(given *api.Declaration) error {
	defer r.e.backups.taker.Replan()
	defer r.e.objects.Redeclared()
	return r.e.outside(func() error { return r.e.settings.Declare(r.e.life, given) })
}

func (p portReplica) Defaults(ctx context.Context, client port.Client) (defaults port.Defaults, err error) {
	var leading bool
	if p.e.get(func() { leading = p.e.leading }); (leading || client.Warms) && !isPeer(client) {
		user, database := access.LoginNames(client)
		var wait settings.Wait
		wait, err = p.e.commitDefaults.Wait(ctx, user, database)
		defaults.WaitsForApply, defaults.WaitsAtGate = wait == settings.ForApply, err == nil && wait == settings.Anywhere && p.e.gateSession(ctx, client)
	}
	return defaults, err
}

// judgeCollation ends a standby's sessions if it finds that this machine sorts text in another order than the indexes have.
func (r settingsReplica) judgeCollation(ctx context.Context, primary, own settings.Libraries, step func()) {
	e := r.e
	if !e.collation.Judge(ctx, collation.Libraries(primary), collation.Libraries(own), step) {
		return
	}
	var leading bool
	if e.announce(func() { leading = e.leading }); !leading && e.collation.Verdict().Mismatch != "" {
		e.front.Drop()
	}
}
