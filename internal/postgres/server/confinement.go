package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"cellmend/internal/postgres/enclosure"
)

// Confine puts walls round each later server and Tool. It fails, and they run with none, if this machine does not allow that.
// It must come before the first Start.
func (l *Launcher) Confine(ctx context.Context, walls func() enclosure.Walls) error {
	trial := l.commandIn(ctx, "/bin", "sh", "-c", ":")
	walls().Enclose(trial, enclosure.Home{Path: l.Name()})
	err := run(trial)
	if err == nil {
		l.walls = walls
	}
	return err
}

// ConfineLike gives a home the walls of another, if that has any.
func (l *Launcher) ConfineLike(other *Launcher) { l.walls = other.walls }

// enclose is the last step before a start. A server holds the lock of openMarked.
func (l *Launcher) enclose(cmd *exec.Cmd, server bool) *exec.Cmd {
	if l.walls != nil {
		l.walls().Enclose(cmd, enclosure.Home{Path: l.Name(), Locked: server})
	}
	return cmd
}

// CheckSeen fails if the running server has another folder at a path than this process has. Where the machine's mounts are private,
// a confined server misses those that were changed after its start.
func (l *Launcher) CheckSeen(folder string) error {
	running := l.connector.running.Load()
	if l.walls == nil || l.switched || running == nil {
		return nil
	}
	folder, err := filepath.EvalSymlinks(folder)
	if err != nil {
		return err
	}
	own, err := os.Stat(folder)
	seen, unseen := os.Stat(fmt.Sprintf("/proc/%d/root%s", running.PID(), folder))
	if err != nil || os.SameFile(own, seen) {
		return err
	}
	return errors.Join(fmt.Errorf("the server does not see the folder that is now at %s: run `cellmend roll`, which restarts it", folder), unseen)
}
