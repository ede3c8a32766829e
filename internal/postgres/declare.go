package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"cellmend/api"
	"cellmend/internal/guard"
	"cellmend/internal/postgres/server"
)

// declarationFile is outside the data that a copy or a rewind replaces.
const declarationFile = "declaration"

const overridesFile = currentData + "/" + server.OverridesFile

var _ guard.Declarer = (*Engine)(nil)

// declaration is what the fleet file says of this replica, as it is stored. It is never modified.
type declaration struct {
	Revision uint64   `json:"revision"`
	Settings []string `json:"settings"`
	Access   []string `json:"access"`
	Locale   string   `json:"locale"`
	// Before is set during a trial. It holds the files that the trial changed as they were, by name.
	Before map[string][]byte `json:"before,omitempty"`
}

// declaring is the engine's part in keeping a server as it is declared.
type declaring struct {
	// writing is held to change the server's files for a declaration, to compare them with it, and to start a server on them.
	writing sync.Mutex
	current atomic.Pointer[declaration]
	report  atomic.Pointer[api.Declared]
	// unloaded means that the files have changed since the server last read them, and failure is why they could not be written. writing guards both.
	unloaded bool
	failure  error
}

func (d *declaration) message() *api.Declaration {
	return &api.Declaration{Settings: d.Settings, Access: d.Access, Locale: d.Locale}
}

func (d *declaration) names() (names []string) {
	for _, setting := range d.Settings {
		name, _, _ := strings.Cut(setting, "=")
		names = append(names, name)
	}
	return names
}

// rules is the text of pg_hba.conf, or "" if that is not declared.
func (d *declaration) rules() string {
	if len(d.Access) == 0 {
		return ""
	}
	// The comment comes last, so that a line's number in an error is its place in the fleet file's list.
	return strings.Join(d.Access, "\n") + "\n# These rules are from the fleet file. An edit here is undone.\n"
}

// loadDeclaration reads what an earlier run kept. An agent brings one that was lost or damaged again.
func (e *Engine) loadDeclaration() error {
	kept := new(declaration)
	content, err := e.home.ReadFile(declarationFile)
	if err == nil {
		err = unseal("the declaration", content, kept)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamaged) {
		return err
	}
	e.declaring.current.Store(kept)
	e.declaring.report.Store(&api.Declared{Revision: kept.Revision})
	return nil
}

// Declared implements guard.Declarer.
func (e *Engine) Declared() *api.Declared { return e.declaring.report.Load() }

// Declare implements guard.Declarer.
func (e *Engine) Declare(given *api.Declaration) error {
	return e.outside(func() error {
		d := &e.declaring
		d.writing.Lock()
		defer d.writing.Unlock()
		var err error
		if given.GetRevision() > d.current.Load().Revision {
			err = e.takeDeclaration(given)
		}
		// Even one that could not be kept is obeyed, since it may be what bars a client.
		kept := d.current.Load()
		d.failure = errors.Join(err, e.keepFile(declarationFile, string(seal(kept))), e.enforceDeclaration())
		report := &api.Declared{Revision: kept.Revision}
		if d.failure != nil {
			report.Drift = []string{d.failure.Error()}
		}
		d.report.Store(report)
		return errors.Join(d.failure, e.reloadDeclared())
	})
}

// takeDeclaration undoes a trial that was not upheld, and notes what a new trial will change. The caller holds writing.
func (e *Engine) takeDeclaration(given *api.Declaration) (err error) {
	old := e.declaring.current.Load()
	next := &declaration{Revision: given.GetRevision(), Settings: given.GetSettings(), Access: given.GetAccess(), Locale: given.GetLocale()}
	trial := given.GetTrialOn() != ""
	if (trial || !given.Same(old.message())) && e.look().ledger != nil {
		for name, content := range old.Before {
			err = errors.Join(err, e.keepFile(name, string(content)))
		}
	}
	if trial {
		next.Before = map[string][]byte{}
		for name, changed := range map[string]bool{overridesFile: len(next.Settings) > 0, rulesFile: len(next.Access) > 0} {
			if content, missing := e.home.ReadFile(name); changed && missing == nil {
				next.Before[name] = content
			}
		}
	}
	e.declaring.current.Store(next)
	return err
}

// serverSettings is ServerSettings.
func (e *Engine) serverSettings() []string { return e.ServerSettings() }

// ServerSettings has the declared settings last, so that they override the program's own.
func (e *Engine) ServerSettings() []string {
	valid := slices.DeleteFunc(slices.Clone(e.declaring.current.Load().Settings), func(setting string) bool { return server.CheckSetting(setting) != nil })
	return slices.Concat(e.opts.Settings, valid)
}

// enforceDeclaration makes the server's files as declared, if there is any data. The caller holds writing.
func (e *Engine) enforceDeclaration() error {
	d := e.declaring.current.Load()
	if _, missing := e.home.Stat(currentData); d.Revision == 0 || missing != nil {
		return nil //nolint:nilerr // the files are written when a server first starts
	}
	e.declaring.unloaded = true
	err := errors.Join(e.home.WriteSettings(currentData, e.serverSettings()), e.home.ResetOverrides(currentData, d.names()...))
	if rules := d.rules(); rules != "" {
		err = errors.Join(err, e.access.Enforce(rules))
	}
	return err
}

// reloadDeclared has the server read its files, once it listens: a signal would end one that is just starting. The caller holds writing.
func (e *Engine) reloadDeclared() error {
	var s serverState
	if e.get(func() { s = e.server }); !e.declaring.unloaded || s.process == nil {
		return nil
	}
	// The old settings may be what keeps the guard from logging in.
	ctx, cancel := context.WithTimeout(e.life, probeTimeout)
	defer cancel()
	if listens := s.up || e.home.Ping(ctx) == nil; !listens {
		return nil
	}
	e.declaring.unloaded = false
	return s.process.Reload()
}

// startServer starts a server on the current data, which may have come from another replica with that one's files.
func (e *Engine) startServer(ctx context.Context, pinned []string) (*server.Process, error) {
	d := &e.declaring
	d.writing.Lock()
	defer d.writing.Unlock()
	if err := e.enforceDeclaration(); err != nil {
		return nil, fmt.Errorf("applying the fleet file's settings: %w", err)
	}
	d.unloaded = false
	return e.home.Start(ctx, currentData, e.serverSettings(), pinned, e.opts.ServerLog, e.clearOutward)
}
