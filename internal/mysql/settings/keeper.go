package settings

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/engine/kind"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/server"
)

// stored is the content of the Keeper's file. Each setting is name=value.
type stored struct {
	Revision uint64   `json:"revision"`
	Declared []string `json:"declared"`
	// Proven are the declared settings with which a server last started.
	Proven []string `json:"proven"`
	// Flags are the program's own settings at that start.
	Flags []string `json:"flags,omitempty"`
}

// Keeper is safe for concurrent use, but only one run of a server may use it at a time.
type Keeper struct {
	file home.Note
	// flags are the program's own settings, over which declared ones prevail.
	flags []string

	// saving is held to write the file.
	saving sync.Mutex

	mu     sync.Mutex
	stored stored
	// rejection is why a server did not start with the declared settings, if so.
	rejection error
	run       run
}

// run is what is known of the present run of the server.
type run struct {
	// started are the declared settings that it was started with, and given those that it has now, by name.
	started []string
	given   map[string]string
	// shown has each given setting as the server showed it once it had taken it.
	shown map[string]string
	// report is nil until the server has been compared with the declaration.
	report *api.Declared
}

// Open reads a Keeper's file. If there is none, an agent declares the settings again.
func Open(file home.Note, flags []string) (*Keeper, error) {
	k := &Keeper{file: file, flags: flags}
	// An agent declares the settings again, so a damaged file counts as none.
	if err := file.Load(&k.stored); !errors.Is(err, disk.ErrCorrupt) {
		return k, err
	}
	return k, nil
}

// Stored returns the settings with which the replica that has a Keeper's file would start its server.
func Stored(file home.Note) ([]string, error) {
	k, err := Open(file, nil)
	if err != nil {
		return nil, err
	}
	return slices.Concat(k.stored.Flags, k.ForStart()), nil
}

func (k *Keeper) locked(work func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	work()
}

func (k *Keeper) save(change func(*stored)) error {
	k.saving.Lock()
	defer k.saving.Unlock()
	var next stored
	k.locked(func() { next = k.stored })
	change(&next)
	if err := k.file.Store(next); err != nil {
		return err
	}
	k.locked(func() {
		if !slices.Equal(next.Declared, k.stored.Declared) {
			k.rejection = nil
		}
		k.stored = next
	})
	return nil
}

// Declare stores a declaration, unless it has a newer one.
func (k *Keeper) Declare(d *api.Declaration) error {
	return k.save(func(s *stored) {
		if d.GetRevision() > s.Revision {
			s.Revision, s.Declared = d.GetRevision(), slices.Clone(d.GetSettings())
		}
	})
}

// Declared is as in engine.Declarer.
func (k *Keeper) Declared() *api.Declared {
	k.mu.Lock()
	defer k.mu.Unlock()
	if report := k.run.report; report != nil && report.GetRevision() == k.stored.Revision {
		return report
	}
	return &api.Declared{Revision: k.stored.Revision}
}

// Rejection says why the server runs without the declared settings, or returns "".
func (k *Keeper) Rejection() string {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.rejection == nil {
		return ""
	}
	return "the server does not start with the declared settings, and has its earlier ones: " + k.rejection.Error()
}

// allowed leaves out the settings that this build refuses, and says why.
func allowed(settings []string) (kept, objections []string) {
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		if err := kind.CheckMySQLSetting(name, value); err != nil {
			objections = append(objections, err.Error())
		} else {
			kept = append(kept, setting)
		}
	}
	return kept, objections
}

func byName(settings []string) map[string]string {
	named := map[string]string{}
	for _, setting := range settings {
		named[server.NameOf(setting)] = setting
	}
	return named
}

// ForStart returns the settings of a new run, and forgets the last one.
func (k *Keeper) ForStart() []string {
	k.mu.Lock()
	defer k.mu.Unlock()
	chosen := k.stored.Declared
	if k.rejection != nil {
		chosen = k.stored.Proven
	}
	chosen, _ = allowed(chosen)
	k.run = run{started: chosen, given: byName(chosen), shown: map[string]string{}}
	return slices.Concat(k.flags, chosen)
}

// StartFailed reports whether another start is worth trying at once, with the earlier settings. If those fail too, none were to blame.
func (k *Keeper) StartFailed(why error) (again bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.rejection != nil || slices.Equal(k.run.started, k.stored.Proven) {
		why = nil
	}
	k.rejection = why
	return why != nil
}

// Started notes that the run's settings are fit to start with.
func (k *Keeper) Started() error {
	var started []string
	var was stored
	if k.locked(func() { started, was = k.run.started, k.stored }); slices.Equal(started, was.Proven) && slices.Equal(k.flags, was.Flags) {
		return nil
	}
	return k.save(func(s *stored) { s.Proven, s.Flags = started, k.flags })
}

// Watched returns the declared settings as the server should show them.
func (k *Keeper) Watched() []string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Sorted(maps.Values(k.run.shown))
}

// NoteDrift takes those of Watched that the server lacks.
func (k *Keeper) NoteDrift(lacking []string) {
	var drift []string
	for _, setting := range lacking {
		drift = append(drift, server.NameOf(setting)+" is no longer as declared")
	}
	k.locked(func() {
		if k.run.report != nil && !slices.Equal(drift, k.run.report.GetDrift()) {
			k.run.report = k.run.report.CloneVT()
			k.run.report.Drift = drift
		}
	})
}

// Apply gives a running server the declaration, unless it has had it already.
func (k *Keeper) Apply(ctx context.Context, session *server.Session) error {
	if k.Declared().GetChecked() {
		return nil
	}
	var now stored
	var given, shown map[string]string
	k.locked(func() { now, given, shown = k.stored, maps.Clone(k.run.given), maps.Clone(k.run.shown) })
	declared, objections := allowed(now.Declared)
	report := &api.Declared{Revision: now.Revision, Checked: true, Objections: objections}
	if why := k.Rejection(); why != "" {
		report.Objections = append(report.Objections, why)
	}
	wanted := byName(declared)
	// A setting that is no longer declared goes back to the program's flag, or else to its default, which a bare name stands for.
	targets := byName(slices.Concat(slices.Collect(maps.Keys(given)), k.flags, declared))
	for _, name := range slices.Sorted(maps.Keys(targets)) {
		if wanted[name] == given[name] {
			continue
		}
		switch err := session.Set(ctx, targets[name]); {
		case err == nil:
			given[name] = wanted[name]
			delete(shown, name)
		case server.Refusal(err) == server.NotDynamic:
			report.AwaitsRestart = append(report.AwaitsRestart, name)
		case server.Refusal(err) != 0:
			report.Objections = append(report.Objections, fmt.Sprintf("the server refuses %s: %s", name, server.WithoutValues(err.Error())))
		default:
			return err
		}
	}
	maps.DeleteFunc(given, func(_, setting string) bool { return setting == "" })
	if err := learnShown(ctx, session, given, shown); err != nil {
		return err
	}
	k.locked(func() { k.run.given, k.run.shown, k.run.report = given, shown, report })
	return nil
}

// learnShown adds to shown the settings that it lacks. An option that is no variable can't drift, and is left out.
func learnShown(ctx context.Context, session *server.Session, given, shown map[string]string) error {
	for name := range given {
		if shown[name] != "" {
			continue
		}
		if value, err := session.Show(ctx, name); err == nil {
			shown[name] = name + "=" + value
		} else if server.Refusal(err) == 0 {
			return err
		}
	}
	return nil
}
