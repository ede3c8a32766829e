package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"time"

	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/enclosure"
	"cellmend/internal/sched"
)

const (
	// sharedPatience is how long a start waits for the folders of archives. No server can read one that hangs, and tendWalls covers it once it answers.
	sharedPatience = 2 * time.Second
	tendEvery      = time.Second
	// resurveyEvery bounds how long a change goes unseen that touches none of the local survey's folders, such as a mount.
	resurveyEvery = time.Minute
)

// walls are those of a replica, for all of its homes.
type walls struct {
	enclosure.Planner
	byLandlock bool
	log        *slog.Logger
	// silent counts the looks at the shared folders that have outlasted sharedPatience, and have yet to end.
	silent atomic.Int32
}

// Confine puts walls round each later server and Tool, in namespaces or else by Landlock. It fails if this machine allows neither.
// It must come before the first Start.
func (l *Launcher) Confine(ctx context.Context, planner enclosure.Planner, log *slog.Logger) error {
	try := func(byLandlock bool) error {
		w, trial := &walls{Planner: planner, byLandlock: byLandlock, log: log}, l.commandIn(ctx, "/bin", "sh", "-c", ":")
		w.local().Enclose(trial, enclosure.Home{Path: l.Name()})
		err := run(trial)
		if err == nil {
			l.walls, l.exposed = w, byLandlock
		}
		return err
	}
	noNamespaces := try(false)
	if noNamespaces == nil {
		return nil
	}
	if planner.NoLandlock {
		return fmt.Errorf("in namespaces: %w; by Landlock: only in a process of its own", noNamespaces)
	}
	if err := try(true); err != nil {
		return fmt.Errorf("in namespaces: %w; by Landlock: %w", noNamespaces, err)
	}
	log.Warn("the server is confined by Landlock, which hides less and needs more restarts: allow user namespaces", "error", noNamespaces)
	return nil
}

// TryNamespaces fails if this machine can't confine a server in namespaces. It works in a folder of its own under dir.
func TryNamespaces(ctx context.Context, dir string) (err error) {
	trial, err := os.MkdirTemp(dir, ".trial-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(trial)) }()
	home, err := OpenHome(filepath.Join(trial, "data", "home"), "") // The owner of a home's grandparent decides its user.
	if err != nil {
		return err
	}
	planner := enclosure.Planner{Local: func() enclosure.Walls { return enclosure.Walls{Hidden: []string{dir}} }, NoLandlock: true}
	return errors.Join(home.Confine(ctx, planner, slog.Default()), home.Close())
}

// ConfineLike gives a home the walls of another, if that has any.
func (l *Launcher) ConfineLike(other *Launcher) { l.walls, l.exposed = other.walls, other.exposed }

func (w *walls) local() enclosure.Survey {
	local := w.Local()
	local.ByLandlock = w.byLandlock
	return local.Survey().Outermost()
}

// survey leaves the shared folders out if they do not answer, since a replica must start without its archive. It calls first before it looks at them.
func (w *walls) survey(first func()) (_ enclosure.Survey, whole bool) {
	return w.withShared(w.local, first)
}

func (w *walls) withShared(local func() enclosure.Survey, first func()) (_ enclosure.Survey, whole bool) {
	if w.silent.Load() > 0 {
		return local(), false
	}
	answer, late := make(chan enclosure.Survey), make(chan struct{})
	go sched.Apart(func() { // it only looks, and may hang for good
		first()
		select {
		case answer <- w.Shared().Survey():
		case <-late:
			w.silent.Add(-1)
		}
	})
	select {
	case shared := <-answer:
		return local().Join(shared), true
	case <-time.After(sharedPatience):
		w.silent.Add(1)
		close(late)
		return local(), false
	}
}

// enclose is the last step before a start. A server holds the lock of openMarked.
func (l *Launcher) enclose(cmd *exec.Cmd, server bool) *exec.Cmd {
	if l.walls != nil {
		built, _ := l.walls.survey(func() {})
		built.Enclose(cmd, enclosure.Home{Path: l.Name(), Locked: server})
	}
	return cmd
}

// MakeRepository makes a shard's folder in a repository. pgBackRest can't, since it sees the repository through a read-only cover.
func (l *Launcher) MakeRepository(plan *backupplan.Shard) {
	if l.walls != nil && plan != nil && plan.InFolder() {
		_ = l.AsServer(func() error { return os.Mkdir(plan.Repository["path"], 0o750) }) // it usually exists, and pgBackRest reports any other cause
	}
}

// encloseServer is enclose for the replica's own server. Once that has started, the caller runs tend until it ends.
func (l *Launcher) encloseServer(p *Process, settings []string) (tend func()) {
	if l.walls == nil {
		return func() {}
	}
	built, _ := l.walls.survey(func() {
		// Landlock can't allow a folder that is made later. The backups report a plan that can't be read.
		if plan, _ := backupplan.In(settings); l.walls.byLandlock {
			l.MakeRepository(plan)
		}
	})
	built.Enclose(p.cmd, enclosure.Home{Path: l.Name(), Locked: true})
	p.wallsWanted = make(chan chan<- enclosure.Survey)
	return func() { l.tendWalls(p, built) }
}

// keptSurvey is taken again only if its folders have changed, since every guard of a machine looks once a second.
type keptSurvey struct {
	take    func() enclosure.Survey
	last    enclosure.Survey
	folders enclosure.Folders
	taken   time.Time
}

func (k *keptSurvey) current() enclosure.Survey {
	if time.Since(k.taken) > resurveyEvery || k.folders.Changed() {
		// The folders are noted before the survey, so that a change amid it shows at the next look. So a new folder costs one more survey.
		before := k.last.Folders()
		k.last, k.taken = k.take(), time.Now()
		if k.folders = k.last.Folders(); !maps.Equal(before, k.folders) {
			k.taken = time.Time{}
		}
	}
	return k.last
}

// tendWalls keeps a server's walls up to date, as other shards declare archives, and as files and mounts are replaced.
func (l *Launcher) tendWalls(p *Process, built enclosure.Survey) {
	tick := time.NewTimer(tendEvery)
	defer tick.Stop()
	local := keptSurvey{take: l.walls.local}
	for failing := false; ; {
		var asker chan<- enclosure.Survey
		tick.Reset(time.Until(sched.BeatAfter(time.Now(), tendEvery))) // on a beat, the look shares a wake-up with the other rounds
		select {
		case <-p.exited:
			return
		case <-tick.C:
		case asker = <-p.wallsWanted:
			local.taken = time.Time{}
		}
		var err error
		next, whole := l.walls.withShared(local.current, func() {})
		switch changed := built.Changed(next); {
		case !whole: // another group's mount may hang, which must not stop this shard's archive
		case len(changed) == 0 || isCommand(p.PID()): // it has ended, or has yet to finish its first walls
		case built.ByLandlock:
			err = fmt.Errorf("Landlock's rules can't be changed, and those for %q are out of date", changed) //nolint:staticcheck // a name
		default:
			if err = built.Rebuild(p.PID(), next, enclosure.Home{Path: l.Name()}); err == nil {
				built = next
			}
		}
		if err != nil && !failing {
			l.walls.log.Warn("the server may see other shards' files, or miss its own, until `cellmend roll` restarts it", "error", err)
		}
		if failing = err != nil; asker != nil {
			asker <- built
		}
	}
}

// CheckSeen brings the running server's walls up to date, and fails if it then lacks the folder that this process has at a path.
// Where the machine's mounts are private, a confined server misses those that were changed after its start.
func (l *Launcher) CheckSeen(folder string) error {
	running := l.connector.running.Load()
	if l.walls == nil || running == nil {
		return nil
	}
	folder, err := filepath.EvalSymlinks(folder)
	if err != nil {
		return err
	}
	own, err := os.Stat(folder)
	if err != nil {
		return err
	}
	built := running.currentWalls()
	if built.Covers(folder) {
		return nil // nothing can be written there, so no WAL can go astray
	}
	seen, unseen := os.Stat(fmt.Sprintf("/proc/%d/root%s", running.PID(), folder))
	if os.SameFile(own, seen) && !built.Refuses(folder) {
		return nil
	}
	return errors.Join(fmt.Errorf("the server does not see the folder that is now at %s. If that is the shard's own, run `cellmend roll`, which restarts it", folder), unseen)
}

// currentWalls has tendWalls look now.
func (p *Process) currentWalls() enclosure.Survey {
	answer := make(chan enclosure.Survey, 1)
	if p.wallsWanted != nil {
		select {
		case p.wallsWanted <- answer:
			return <-answer
		case <-p.exited:
		}
	}
	return enclosure.Survey{}
}
