package lab

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// freeSegments removes the System V segments that killed processes made and nobody uses, as a reboot would.
// A PostgreSQL server's guard does that too, but it may have been killed with it, never to start again.
func freeSegments(killed []int) {
	table, _ := os.ReadFile("/proc/sysvipc/shm") // a kernel without it has no segments
	for line := range strings.Lines(string(table)) {
		var key, id, mode, size, creator, last, users int
		if _, err := fmt.Sscan(line, &key, &id, &mode, &size, &creator, &last, &users); err == nil && users == 0 && slices.Contains(killed, creator) {
			_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil) // its guard may have been quicker
		}
	}
}
