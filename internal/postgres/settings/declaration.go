package settings

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/sealed"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/unlogged"
)

const (
	// declarationFile is outside the data that a copy or a rewind replaces.
	declarationFile = "declaration"
	// pingTimeout is how long a server that is starting gets to show that it listens.
	pingTimeout = 1250 * time.Millisecond
)

// declaration is what the fleet file says of this replica, as it is stored.
type declaration struct {
	Revision        uint64               `json:"revision"`
	Settings        []string             `json:"settings"`
	Access          []string             `json:"access"`
	Locale          string               `json:"locale"`
	Objects         *api.Objects         `json:"objects,omitempty"`
	ClientAuthority *api.ClientAuthority `json:"client_authority,omitempty"`
	// Before is set during a trial. It holds the files that the trial changed as they were, by name.
	Before map[string][]byte `json:"before,omitempty"`
	// Withdraws says that it takes back a consent to unlogged tables.
	Withdraws bool `json:"withdraws,omitempty"`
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

func (d *declaration) declares(name string) bool { return slices.Contains(d.names(), name) }

// rules is the text of pg_hba.conf, or "" if that is not declared.
func (d *declaration) rules() string {
	if len(d.Access) == 0 {
		return ""
	}
	// The comment comes last, so that a line's number in an error is its place in the fleet file's list.
	text := strings.Join(d.Access, "\n") + "\n# These rules are from the fleet file. An edit here is undone.\n"
	return hba.WithAuthority(text, d.ClientAuthority)
}

// readDeclaration returns an empty one in place of one that is lost or damaged, since an agent then brings it again.
func readDeclaration(home *server.Home) (*declaration, error) {
	stored := new(declaration)
	content, err := home.ReadFile(declarationFile)
	if err == nil {
		err = sealed.Decode("the declaration", content, stored)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, sealed.ErrDamaged) {
		err = nil
	}
	return stored, err
}

// ServerSettings returns the operator's settings as name=value. The declared ones come last, and so outrank the command line's.
func (k *Keeper) ServerSettings() []string {
	d, last := k.declaration.Load(), k.checked.Load()
	if last == nil || last.of != d {
		last = &checkedSettings{d, k.settingsUnder(d)}
		k.checked.Store(last)
	}
	return slices.Clone(last.settings)
}

// checkedSettings spares each login the check of a declaration's settings.
type checkedSettings struct {
	of       *declaration
	settings []string
}

func (k *Keeper) settingsUnder(d *declaration) []string {
	valid := slices.DeleteFunc(slices.Clone(d.Settings), func(setting string) bool { return server.CheckSetting(setting) != nil })
	return slices.Concat(k.opts.Given, valid)
}

// Rules returns the declared text of pg_hba.conf, or nothing.
func (k *Keeper) Rules() string { return k.declaration.Load().rules() }

// Locale returns the declared locale of a new cluster, or nothing.
func (k *Keeper) Locale() string { return k.declaration.Load().Locale }

// Objects returns the declared roles and databases, or nil.
func (k *Keeper) Objects() *api.Objects { return k.declaration.Load().Objects }

// DeclaresNoObjects tells a declaration with no roles or databases from the lack of any declaration.
func (k *Keeper) DeclaresNoObjects() bool {
	d := k.declaration.Load()
	return d.Revision != 0 && d.Objects == nil
}

// Declared says how the server stands to its declaration.
func (k *Keeper) Declared() *api.Declared {
	report := k.report.Load()
	// A table may have been made since the last comparison, and an apply or a move must hear of it now.
	if report != nil && !report.GetReliedOn() && k.opts.Unlogged.UsesConsent() {
		report = report.CloneVT()
		report.ReliedOn = true
	}
	return report
}

// Declare takes a declaration if it is newer than the last, and makes the server's files as the newest one says.
func (k *Keeper) Declare(ctx context.Context, given *api.Declaration) error {
	k.writing.Lock()
	defer k.writing.Unlock()
	var err error
	if given.GetRevision() > k.declaration.Load().Revision {
		err = k.take(given)
	}
	// Even one that could not be stored is obeyed, since it may be what bars a client.
	d := k.declaration.Load()
	k.failure = errors.Join(err, k.home.PutIfChanged(declarationFile, string(sealed.Encode(d))), k.enforce())
	report := &api.Declared{Revision: d.Revision}
	if k.failure != nil {
		report.Drift = []string{k.failure.Error()}
	}
	k.report.Store(report)
	k.home.Lull.Stir(server.SettingsChanged)
	return errors.Join(k.failure, k.reload(ctx))
}

// take undoes a trial that was not upheld, and notes what a new trial will change. The caller holds writing.
func (k *Keeper) take(given *api.Declaration) (err error) {
	old := k.declaration.Load()
	next := &declaration{Revision: given.GetRevision(), Settings: given.GetSettings(), Access: given.GetAccess(), Locale: given.GetLocale()}
	next.Objects, next.ClientAuthority = given.GetObjects(), given.GetClientAuthority()
	trial, same := given.GetTrialOn() != "", given.Same(old.message())
	if !unlogged.GivenUp(k.settingsUnder(next)) {
		next.Withdraws = unlogged.GivenUp(k.settingsUnder(old)) || old.Withdraws && same
	}
	if (trial || !same) && k.opts.Replica.Snapshot().HasData {
		for name, content := range old.Before {
			err = errors.Join(err, k.home.PutIfChanged(name, string(content)))
		}
	}
	if trial {
		next.Before = map[string][]byte{}
		for name, changed := range map[string]bool{k.overrides: len(next.Settings) > 0, k.rulesFile(): len(next.Access) > 0} {
			if content, missing := k.home.ReadFile(name); changed && missing == nil {
				next.Before[name] = content
			}
		}
	}
	k.declaration.Store(next)
	return err
}

func (k *Keeper) rulesFile() string { return filepath.Join(k.opts.Data, server.RulesFile) }

// enforce makes the server's files as declared, if there is any data. The caller holds writing.
func (k *Keeper) enforce() error {
	d := k.declaration.Load()
	if _, missing := k.home.Stat(k.opts.Data); d.Revision == 0 || missing != nil {
		return nil //nolint:nilerr // the files are written when a server first starts
	}
	k.unloaded = true
	err := errors.Join(k.home.WriteSettings(k.opts.Data, k.ServerSettings()), k.home.ResetOverrides(k.opts.Data, d.names()...))
	if rules := d.rules(); rules != "" {
		err = errors.Join(err, k.opts.Rules.Enforce(rules))
	}
	return err
}

// reload has the server read its files if they have changed, and if it listens: the signal would end one that is just starting.
// The caller holds writing.
func (k *Keeper) reload(ctx context.Context) error {
	now := k.opts.Replica.Snapshot()
	if !k.unloaded || now.Process == nil {
		return nil
	}
	// The old settings may be what keeps the guard from logging in.
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	if listens := now.Up || k.home.Ping(ctx) == nil; !listens {
		return nil
	}
	k.unloaded = false
	return now.Process.Reload()
}
