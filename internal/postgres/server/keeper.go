package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// leftoverPatience is how long a stopped server's processes get to end before a keeper is started for the rest.
const leftoverPatience = 50 * time.Millisecond

// keep serves a system call gate for as long as any process has its filter. An archive_command outlives its server, and may
// outlive this process too, whereupon its sends would fail. So a process of its own takes over once the server has ended.
func (l *Launcher) keep(ctx context.Context, g *syscallGate, ended <-chan struct{}, cleared Clearance) {
	defer g.listener.Close()
	defer time.AfterFunc(syncAfter, g.late.pay).Stop()
	if l.Keeper != nil {
		go func() {
			<-ended
			_ = g.listener.SetReadDeadline(time.Now().Add(leftoverPatience)) // it fails if nothing is left
		}()
	}
	if err := g.serve(ctx, cleared, l.ClearArchiving); !errors.Is(err, os.ErrDeadlineExceeded) {
		return
	}
	// The shell leaves it an orphan, as the command is, so that whoever kills this process's descendants spares both.
	keeper := exec.Command("/bin/sh", append([]string{"-c", `"$@" &`, "sh"}, l.Keeper...)...)
	keeper.Dir, keeper.ExtraFiles, keeper.SysProcAttr = "/", []*os.File{g.listener}, &syscall.SysProcAttr{Setsid: true}
	if keeper.Run() == nil {
		return
	}
	if syscall.SetNonblock(int(g.listener.Fd()), true) == nil && g.listener.SetReadDeadline(time.Time{}) == nil {
		_ = g.serve(ctx, cleared, l.ClearArchiving) // it ends when nothing is left
	}
}

// Keep is the work of the Keeper in a Launcher's Hooks. It lets the commands of a stopped server send, and returns when the last has ended.
func Keep() error {
	const passed = 3
	if name, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", passed)); name != "anon_inode:seccomp notify" {
		return errors.New("only a replica runs this")
	}
	g, err := newSyscallGate(passed)
	if err != nil {
		return err
	}
	stopped, stop := context.WithCancel(context.Background())
	stop()
	if err := g.serve(stopped, nil, nil); !errors.Is(err, errUnused) {
		return err
	}
	return g.listener.Close()
}
