package server

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"cellmend/internal/sched"
)

// bulkNiceness lets the machine's servers go ahead of a backup or a restore, for its processors and its disks.
const bulkNiceness = 5

const inspectPoll = 50 * time.Millisecond

// Tool is a program on the PATH that works on a home's files at length.
type Tool struct {
	Program   string
	Args, Env []string
	// Line is given each line that it writes, to either stream.
	Line func(string)
}

// RunTool runs one to its end, as the server's user.
func (l *Launcher) RunTool(ctx context.Context, tool Tool) error {
	path, err := exec.LookPath(tool.Program)
	if err != nil {
		return err
	}
	cmd := l.commandIn(ctx, filepath.Dir(path), filepath.Base(path), tool.Args...)
	cmd.Env = append(cmd.Env, tool.Env...)
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) } // its workers too
	return runByLine(l.enclose(cmd, false), tool.Line)
}

// GuardEnv returns libpq's variables for a Tool that logs in as GuardRole, to the server of that data.
func (l *Launcher) GuardEnv(data string) []string {
	_, options, _ := strings.Cut(strings.ReplaceAll(strings.TrimSuffix(asGuard, "'"), `\\`, `\`), "options='")
	if l.Version(data) >= loginTriggersSince {
		options += " -c event_triggers=off -c transaction_timeout=0"
	}
	return []string{"PGPASSWORD=" + l.connector.password(), "PGOPTIONS=" + options}
}

var (
	// aside is for any server that runs beside the replica's own, with which it shares the machine's memory.
	aside = []string{"archive_mode=off", "lc_messages=C", "shared_buffers=128MB", "huge_pages=off", "fsync=off"}
	// anyLimits is for replay, since the primary's limit may have been any at the time. Replay with no clients takes no locks, so those tables stay small.
	anyLimits = []string{"max_prepared_transactions=16384", "max_locks_per_transaction=10", "max_pred_locks_per_transaction=10"}
)

// Recover runs a server that takes no clients on restored data, until it ends by itself. The pinned settings outrank
// the operator's and the data's own. The error has the server's last words. No other server of this home may be running.
// The caller syncs the data. The server would begin by syncing the whole file system, which the machine's replicas share.
func (l *Launcher) Recover(ctx context.Context, data string, settings, pinned []string, line func(string)) error {
	return l.runAside(ctx, data, "recovery.signal", syscall.SIGQUIT, settings, slices.Concat(pinned, []string{"hot_standby=off"}, anyLimits), line)
}

// Inspect is Recover for a standby, which never ends its recovery. It calls ask until that succeeds, and then shuts the server down.
func (l *Launcher) Inspect(ctx context.Context, data string, settings []string, ask func(context.Context, *Session) error) error {
	control, err := l.controlFields(ctx, data)
	if err != nil {
		return err
	}
	pinned := []string{"primary_conninfo="}
	for _, limit := range sharedLimits {
		pinned = append(pinned, limit.setting+"="+control[limit.field])
	}
	ctx, end := context.WithCancel(ctx)
	var asking sync.WaitGroup
	asking.Go(func() {
		defer end()
		session := l.connector.NewSession()
		defer session.Close()
		for err = ask(ctx, session); err != nil && sched.Rest(ctx, inspectPoll); {
			err = ask(ctx, session)
		}
	})
	ended := l.runAside(ctx, data, "standby.signal", syscall.SIGINT, settings, pinned, func(string) {})
	end()
	if asking.Wait(); err != nil {
		return errors.Join(err, ended)
	}
	return nil
}

// runAside starts a server with a signal file, and sends it stop once ctx ends.
func (l *Launcher) runAside(ctx context.Context, data, signalFile string, stop syscall.Signal, settings, pinned []string, line func(string)) error {
	if err := l.Put(filepath.Join(data, signalFile), nil); err != nil {
		return err
	}
	return l.runWith(ctx, data, stop, settings, l.arguments(data, slices.Concat(pinned, aside)), line)
}

// runWith is runAside for data as it is, with the server's whole command line.
func (l *Launcher) runWith(ctx context.Context, data string, stop syscall.Signal, settings, arguments []string, line func(string)) error {
	if err := l.configure(data, settings); err != nil {
		return err
	}
	return l.runServer(ctx, data, stop, arguments, line)
}

// runServer is runWith for a server whose files of settings stay as they are.
func (l *Launcher) runServer(ctx context.Context, data string, stop syscall.Signal, arguments []string, line func(string)) error {
	err := errors.Join(l.RemoveAll("run/.s.PGSQL.5432.lock"), l.RemoveBars(data), l.allowTablespaces(data))
	if err != nil {
		return err
	}
	marked, err := openMarked(l.Root)
	if err != nil {
		return err
	}
	cmd := l.commandIn(ctx, l.suit(ctx, data), "postgres", arguments...)
	cmd.ExtraFiles, cmd.SysProcAttr.Pdeathsig = []*os.File{marked}, syscall.SIGQUIT
	cmd.Cancel = func() error { return cmd.Process.Signal(stop) }
	var words lastWords
	err = runByLine(l.enclose(cmd, true), func(text string) { _, _ = words.Write([]byte(text + "\n")); line(text) })
	if err != nil && words.err() != nil {
		err = words.err()
	}
	return errors.Join(err, marked.Close(), l.sweep())
}

// runByLine returns once the program and all that it started have ended.
func runByLine(cmd *exec.Cmd, line func(string)) error {
	runtime.LockOSThread() // as in runThen
	defer runtime.UnlockOSThread()
	output, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	cmd.Stderr = cmd.Stdout
	if err := cmd.Start(); err != nil {
		return err
	}
	_ = syscall.Setpriority(syscall.PRIO_PGRP, cmd.Process.Pid, bulkNiceness) // it may have ended, or be nicer already
	for lines := bufio.NewReader(output); err == nil; {
		var text string
		if text, err = lines.ReadString('\n'); text != "" {
			line(strings.TrimSuffix(text, "\n"))
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return errors.Join(cmd.Wait(), err)
}

// SocketDir is where a Tool finds its home's server.
const SocketDir = inherited + "/run"
