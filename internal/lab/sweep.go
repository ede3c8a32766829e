package lab

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"cellmend/internal/lab/inject"
)

// runtimePrefix begins the name of a lab's directory on the tmpfs, and of its tables in the packet filter.
const runtimePrefix = "cellmend-lab-"

func (r run) control() inject.Control { return inject.Control(filepath.Join(r.Runtime, "control")) }

// mark is in the environment of each of the lab's processes, and of no other.
func (r run) mark() string { return inject.Env + "=" + string(r.control()) }

// Down ends the lab in dir, or what is left of it, and returns once its
// processes are gone. It returns ErrNotRunning only if dir never had a lab.
func Down(dir string) error {
	var r run
	err := readJSON(filepath.Join(dir, runFile), &r)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", dir, ErrNotRunning)
	}
	if err != nil {
		return err
	}
	return r.down()
}

func (r run) down() error {
	// A supervisor that accepts a connection is alive, so its PID is not another's.
	if supervisor, err := rpc.Dial("unix", r.socket()); err == nil {
		supervisor.Close()
		if err := errors.Join(send(syscall.SIGTERM, r.PID), send(syscall.SIGCONT, r.PID)); err != nil {
			return err
		}
		if err := awaitExit(r.PID, 4*exitTimeout); err != nil {
			return err
		}
	}
	return r.sweep()
}

// sweep kills every process of the lab, and removes what it has outside its directories.
func (r run) sweep() error {
	if !strings.HasPrefix(filepath.Base(r.Runtime), runtimePrefix) {
		return fmt.Errorf("%q is not a lab's runtime directory", r.Runtime)
	}
	// A host may start a replica just as it is killed, and a process in the
	// middle of exec shows no environment, so only a second empty pass is the end.
	for empty := 0; empty < 2; time.Sleep(10 * time.Millisecond) {
		listing := ticksSinceBoot()
		pids := marked(r.mark())
		if empty++; len(pids) > 0 {
			empty = 0
			if err := killListed(listing, withDescendants(pids...)); err != nil {
				return err
			}
		}
	}
	var err error
	if r.filtersMachine() {
		err = firewall{filepath.Base(r.Runtime)}.clear()
	}
	return errors.Join(err, os.RemoveAll(r.Runtime))
}

// filtersMachine reports whether partitions go into the machine's own packet filter.
func (r run) filtersMachine() bool { return r.Prepared != "" && !r.Isolated && os.Geteuid() == 0 }

// marked lists the processes that have a setting in their environment.
func marked(setting string) []int {
	mark := []byte(setting + "\x00")
	var pids []int
	for _, pid := range allPIDs() {
		// Another user's process is unreadable, and not the lab's.
		if environment, _ := os.ReadFile(procDir(pid) + "/environ"); bytes.Contains(environment, mark) && pid != os.Getpid() {
			pids = append(pids, pid)
		}
	}
	return pids
}

// startSweeper starts the process that sweeps if this one dies, and returns the way to dismiss it.
func (r run) startSweeper() (dismiss func(), err error) {
	cmd := exec.Command(r.program("cellmend"), "lab", "sweep")
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	lifeline, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	return func() {
		_ = cmd.Process.Kill() // it may have been killed already
		_ = cmd.Wait()
	}, json.NewEncoder(lifeline).Encode(r)
}

// Sweep is the sweeper's main function. It learns of its lab from lifeline, and
// ends that lab when lifeline closes.
func Sweep(lifeline io.Reader) error {
	var r run
	if err := json.NewDecoder(lifeline).Decode(&r); err != nil {
		return fmt.Errorf("only a lab's supervisor runs this command: %w", err)
	}
	_, _ = io.Copy(io.Discard, lifeline) // an error is an end too
	return r.sweep()
}
