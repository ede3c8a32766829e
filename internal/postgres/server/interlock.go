package server

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// A server's System V segment is PostgreSQL's interlock: while any process has it, no other server starts on that data, even
// with postmaster.pid gone. So it must keep its key for as long as the server runs. But a killed server leaves it behind, and
// a machine has room for only 4,096. The guard notes it in interlockFile, and removes it once the server has ended.
// The note needs no sync, since a reboot frees the segment too.
const interlockFile = "run/interlock"

// optionsFile is where each postmaster writes its command line, once it has the interlock.
const optionsFile = "postmaster.opts"

func (p *Process) noteInterlock() error {
	if p.interlockNoted.Load() {
		return nil
	}
	const line = 6 // LOCK_FILE_LINE_SHMEM_KEY, counted from 0
	content, err := p.home.ReadFile(filepath.Join(p.data, "postmaster.pid"))
	lines := strings.Split(string(content), "\n")
	if err != nil || len(lines) <= line {
		return errors.Join(errors.New("postmaster.pid names no shared memory"), err)
	}
	var key uint64
	var id int
	var segment unix.SysvShmDesc
	if _, err := fmt.Sscan(lines[line], &key, &id); err != nil {
		return err
	}
	if _, err := unix.SysvShmCtl(id, unix.IPC_STAT, &segment); err != nil || int(segment.Cpid) != p.cmd.Process.Pid {
		return errors.Join(errors.New("postmaster.pid names another's shared memory"), err)
	}
	err = p.home.WriteFile(interlockFile, fmt.Appendln(nil, id, segment.Perm.Key, segment.Cpid), 0o600)
	p.interlockNoted.Store(err == nil)
	return err
}

// freeInterlock removes the System V segment that an ended server has left. A segment that it can't remove is taken over by the next
// server on that data.
func (d *Dir) freeInterlock() {
	var id int
	var key, creator int32
	note, _ := d.ReadFile(interlockFile)
	if _, err := fmt.Sscan(string(note), &id, &key, &creator); err != nil {
		return
	}
	var segment unix.SysvShmDesc
	if _, err := unix.SysvShmCtl(id, unix.IPC_STAT, &segment); err == nil && segment.Perm.Key == key && segment.Cpid == creator && segment.Nattch == 0 {
		_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil)
	}
}

// RanByHand reports whether the last server on data is known not to have been a guard's.
func (d *Dir) RanByHand(data string) bool {
	options, _ := d.ReadFile(filepath.Join(data, optionsFile)) // a power loss may leave none, or a part
	return strings.HasSuffix(string(options), "\n") && !strings.Contains(string(options), "unix_socket_directories="+inherited+"/run")
}
