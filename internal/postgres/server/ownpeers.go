package server

import (
	"net"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ownPeers is a socket that admits only this process and its descendants. The guard's sockets ask for no password, and
// before Linux 7.1 Landlock does not keep another replica's server from connecting to them.
type ownPeers struct{ *net.UnixListener }

func (l ownPeers) Accept() (net.Conn, error) {
	for {
		conn, err := l.AcceptUnix()
		if err != nil {
			return nil, err
		}
		if isDescendant(peerOf(conn)) {
			return conn, nil
		}
		_ = conn.Close() // nothing was written
	}
}

// peerOf returns 0 if the kernel does not name the process.
func peerOf(conn *net.UnixConn) (pid int) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it is open
			if peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				pid = int(peer.Pid)
			}
		})
	}
	return pid
}

func isDescendant(pid int) bool {
	for pid != 0 && pid != os.Getpid() {
		proc, _ := procfs.NewProc(pid) // one that has ended has no parent below
		stat, _ := proc.Stat()
		pid = stat.PPID
	}
	return pid != 0
}
