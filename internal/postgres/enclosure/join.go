package enclosure

import (
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Only a process with one thread may join a user namespace, which a Go program never is, and os/exec has no way to do it between
// its fork and its exec. So this file forks by itself. Like os/exec's child, this one makes only raw system calls, on a stack that can't grow.

// call is a system call that has been prepared before the fork.
type call struct{ number, a, b, c uintptr }

// startIn starts this program in a user namespace, with the capabilities to mount there, and with one variable as its environment.
func startIn(users, stdin, stderr *os.File, variable string) (*os.Process, error) {
	words, err := syscall.SlicePtrFromStrings([]string{self})
	if err != nil {
		return nil, err
	}
	environment, err := syscall.SlicePtrFromStrings([]string{variable})
	if err != nil {
		return nil, err
	}
	const needed = 1<<unix.CAP_SYS_ADMIN | 1<<unix.CAP_SYS_CHROOT
	header, sets := &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &[2]unix.CapUserData{{Effective: needed, Permitted: needed, Inheritable: needed}}
	var pinned runtime.Pinner
	defer pinned.Unpin()
	address := func(p unsafe.Pointer) uintptr { pinned.Pin(p); return uintptr(p) }
	calls := []call{
		{unix.SYS_SETNS, users.Fd(), unix.CLONE_NEWUSER, 0},
		{unix.SYS_DUP3, stdin.Fd(), uintptr(unix.Stdin), 0},
		{unix.SYS_DUP3, stderr.Fd(), uintptr(unix.Stderr), 0},
		// An exec keeps only the ambient capabilities, and those must be inheritable.
		{unix.SYS_CAPSET, address(unsafe.Pointer(header)), address(unsafe.Pointer(sets)), 0},
		{unix.SYS_PRCTL, unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_RAISE, unix.CAP_SYS_ADMIN},
		{unix.SYS_PRCTL, unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_RAISE, unix.CAP_SYS_CHROOT},
		{unix.SYS_EXECVE, address(unsafe.Pointer(words[0])), address(unsafe.Pointer(&words[0])), address(unsafe.Pointer(&environment[0]))},
	}
	// A signal's handler would run Go's code in the child.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, before unix.Sigset_t
	for i := range all.Val {
		all.Val[i] = ^all.Val[i]
	}
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &all, &before); err != nil {
		return nil, err
	}
	pid, errno := fork(calls)
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil) // it has just taken the same arguments
	runtime.KeepAlive(environment)
	if errno != 0 {
		return nil, os.NewSyscallError("clone", errno)
	}
	return os.FindProcess(int(pid))
}

// fork has a child make the calls. If one fails, its error number is the child's exit status.
//
//go:nosplit
//go:norace
func fork(calls []call) (pid uintptr, errno syscall.Errno) {
	if pid, _, errno = syscall.RawSyscall6(unix.SYS_CLONE, uintptr(unix.SIGCHLD), 0, 0, 0, 0, 0); pid != 0 || errno != 0 {
		return pid, errno
	}
	for _, c := range calls {
		if _, _, errno = syscall.RawSyscall6(c.number, c.a, c.b, c.c, 0, 0, 0); errno != 0 {
			break
		}
	}
	for {
		_, _, _ = syscall.RawSyscall(unix.SYS_EXIT_GROUP, uintptr(errno), 0, 0)
	}
}
