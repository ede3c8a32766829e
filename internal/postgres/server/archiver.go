package server

import (
	"slices"
	"strings"
	"syscall"
	"time"
)

// spareArchiveCommand lets a running archive_command outlive a server that is about to be killed, since it
// could otherwise leave half a file in the archive. The postmaster signals the command only as one of a
// living archiver's process group, so the archiver goes first, even an idle one, which may begin one at any moment.
func (p *Process) spareArchiveCommand() {
	select {
	case <-p.exited:
		return // its process id may be another's by now
	default:
	}
	for _, c := range p.staff() {
		if !slices.Contains(strings.Fields(c.title), "archiver") || strings.Contains(c.title, "[local]") || syscall.Kill(c.PID, syscall.SIGKILL) != nil {
			continue
		}
		// It can be signalled until the postmaster has taken note of its end.
		for end := time.Now().Add(quitPatience); syscall.Kill(c.PID, 0) == nil && time.Now().Before(end); {
			time.Sleep(time.Millisecond)
		}
	}
}
