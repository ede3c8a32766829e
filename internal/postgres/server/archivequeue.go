package server

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A server puts a file in its archiver's queue as soon as it has finished it, by making an empty file of that name with .ready added.
// pgBackRest and WAL-G upload all that is in the queue, whichever file they are run for. So the system call gate
// keeps the server from making such a file, and the guard makes it when the archive may have the WAL.

// fopenToWrite is the flags with which the server makes a .ready file. It opens neither WAL nor tables with these flags.
const fopenToWrite = unix.O_WRONLY | unix.O_CREAT | unix.O_TRUNC

var readyPath = regexp.MustCompile(`^pg_wal/archive_status/([0-9A-F]{8}[0-9A-Za-z.]+)\.ready\x00`)

// openNothing answers an openat with the null device. If that can't be done the call fails, which the server only logs.
func (g *syscallGate) openNothing(n notification) {
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		g.answer(n, false)
		return
	}
	defer null.Close()
	// With the flag that also answers the call, a signal to this thread would make that return 0.
	add := addedFile{id: n.id, source: uint32(null.Fd())}
	fd, errno := g.control(unix.SECCOMP_IOCTL_NOTIF_ADDFD, unsafe.Pointer(&add))
	_, _ = g.control(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&verdict{id: n.id, value: int64(fd), errno: -int32(errno)})) // it fails only if the caller no longer waits
}

// wakeArchiver has it look at its queue. One that is not running yet looks as it starts.
func (p *Process) wakeArchiver() {
	for _, c := range p.archivers() {
		p.signal(c.PID, syscall.SIGUSR1)
	}
}

// KeepWAL has the plain server that is to run on data keep so many bytes of WAL, and KeptWAL more, unless it does already.
// A server that is not archiving heeds nothing else when a checkpoint removes the files in its queue.
func (l *Launcher) KeepWAL(ctx context.Context, data string, backlog uint64) (added bool, err error) {
	var configured strings.Builder
	err = l.Run(ctx, &configured, "postgres", "-C", "wal_keep_size", "-D", l.Arg(data), "-c", "config_file="+l.Arg(configFile), "-c", "data_directory="+l.Arg(data))
	has, _ := strconv.ParseUint(strings.TrimSpace(configured.String()), 10, 64) // a configuration with a mistake keeps nothing
	want := (backlog + KeptWAL) >> 20
	if ctx.Err() != nil || has >= want {
		return false, err
	}
	return true, l.AddOverrides(data, fmt.Appendf(nil, "wal_keep_size = '%dMB'\n", want))
}
