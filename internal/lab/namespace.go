package lab

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// ErrNoNamespace means that the kernel does not let this user have a network of its own.
var ErrNoNamespace = errors.New("the kernel refuses a private user and network namespace, which partitions need (a plain lab works without one)")

// outerNetwork is the variable that names the network namespace which this
// process, or one above it, left. Comparing it with the present one means that
// a stray value can never aim the packet filter at the machine's own network.
const outerNetwork = "CELLMEND_LAB_OUTER_NETWORK"

// ownNetwork is the variable that names the network namespace which Isolate made for root. No other has that name.
const ownNetwork = "CELLMEND_LAB_OWN_NETWORK"

// insideID stands for root inside a namespace, since a database may refuse to run as root.
const insideID = 1000

func network() string {
	name, _ := os.Readlink("/proc/self/ns/net") // with no /proc, nothing counts as inside
	return name
}

func inNamespace() bool {
	outer, present := os.Getenv(outerNetwork), network()
	uidMap, _ := os.ReadFile("/proc/self/uid_map")
	var inside, outside, count uint64
	_, _ = fmt.Sscan(string(uidMap), &inside, &outside, &count) // count stays 0 on a failure
	return present != "" && (os.Getenv(ownNetwork) == present || outer != "" && outer != present && count == 1)
}

// startInNamespace starts cmd with a network of its own, which it may configure.
func startInNamespace(cmd *exec.Cmd) error {
	attr := cmd.SysProcAttr
	attr.Cloneflags = syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET
	attr.UidMappings = []syscall.SysProcIDMap{{ContainerID: cmp.Or(os.Geteuid(), insideID), HostID: os.Geteuid(), Size: 1}}
	attr.GidMappings = []syscall.SysProcIDMap{{ContainerID: cmp.Or(os.Getegid(), insideID), HostID: os.Getegid(), Size: 1}}
	attr.AmbientCaps = []uintptr{unix.CAP_NET_ADMIN}
	cmd.Env = append(os.Environ(), outerNetwork+"="+network())
	err := cmd.Start()
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrNoNamespace, err)
	}
	return err
}

// startIsolated is startInNamespace, but makes no user namespace if this user needs none. In one of those, root
// can't put agents, hosts and stores ahead of replicas. It may move the calling thread, which must stay locked until it ends.
func startIsolated(cmd *exec.Cmd) error {
	if unix.Unshare(unix.CLONE_NEWNET) != nil {
		return startInNamespace(cmd)
	}
	made, err := os.Readlink("/proc/thread-self/ns/net")
	if err != nil {
		return err
	}
	cmd.Env = append(os.Environ(), ownNetwork+"="+made)
	return cmd.Start()
}

// raiseLoopback brings up the only interface of a new namespace.
func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK | unix.IFF_RUNNING)
	if err := unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request); err != nil {
		return fmt.Errorf("%w: bring up its loopback: %w", ErrNoNamespace, err)
	}
	return nil
}

// Isolate gives this program a network of its own, for the isolated labs that
// it starts to share with it. A running process can't move, so Isolate runs the
// same command line again inside. There it returns with inside set; here it
// returns that run's exit code, with which the caller should exit.
func Isolate() (inside bool, exit int, err error) {
	if inNamespace() {
		return true, 0, raiseLoopback()
	}
	self, err := os.Executable()
	if err != nil {
		return false, 1, err
	}
	cmd := exec.Command(self, os.Args[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	runtime.LockOSThread() // Pdeathsig follows the thread, not the process
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	defer close(signals)
	defer signal.Stop(signals)
	if err := startIsolated(cmd); err != nil {
		return false, 1, err
	}
	go func() {
		for s := range signals {
			_ = cmd.Process.Signal(s) // it may have ended already
		}
	}()
	if cmd.Wait() != nil { // that run has reported its own error
		return false, max(cmd.ProcessState.ExitCode(), 1), nil
	}
	return false, 0, nil
}

// Exec replaces this process with a command that runs on the lab's network,
// with the lab's programs on its PATH and the lab as its CELLMEND_CONFIG.
func (l *Lab) Exec(command []string) error {
	err := errors.Join(
		os.Setenv("CELLMEND_CONFIG", l.ConfigPath()),
		os.Setenv("PATH", l.run.Programs+string(os.PathListSeparator)+os.Getenv("PATH")))
	if err != nil {
		return err
	}
	pid := strconv.Itoa(l.run.PID)
	if theirs, _ := os.Readlink("/proc/" + pid + "/ns/net"); l.run.Isolated && theirs != network() { // nsenter reports a failure
		// A process with threads, as every Go program has, can't join a user namespace.
		enter := []string{"nsenter", "--target", pid, "--net", "--preserve-credentials"}
		ours, _ := os.Readlink("/proc/self/ns/user")
		if theirs, _ := os.Readlink("/proc/" + pid + "/ns/user"); theirs != ours {
			enter = append(enter, "--user")
		}
		command = slices.Concat(enter, []string{"--"}, command)
	}
	path, err := exec.LookPath(command[0])
	if err != nil {
		return err
	}
	return syscall.Exec(path, command, os.Environ())
}
