package server

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// spareArchiveCommand lets a running archive_command outlive a server that is about to be killed, since it
// could otherwise leave half a file in the archive. The postmaster signals the command only as one of a
// living archiver's process group, so the archiver goes first, even an idle one, which may begin one at any moment.
func (p *Process) spareArchiveCommand() {
	p.sparing.Lock()
	defer p.sparing.Unlock()
	for _, c := range p.archivers() {
		if !p.signal(c.PID, syscall.SIGKILL) {
			continue
		}
		// It can be signalled until the postmaster has taken note of its end.
		for end := time.Now().Add(quitPatience); p.signal(c.PID, 0) && time.Now().Before(end); {
			time.Sleep(time.Millisecond)
		}
	}
}

// archivers returns the one, if it runs.
func (p *Process) archivers() []member {
	return slices.DeleteFunc(p.staff(), func(c member) bool {
		return !slices.Contains(strings.Fields(c.title), "archiver") || strings.Contains(c.title, "[local]")
	})
}

// archivingTitle ends the archiver's title while it hands a file to the archive.
var archivingTitle = regexp.MustCompile(`^postgres: (?:.*: )?archiver archiving ([0-9A-F]{8}[0-9A-Za-z.]+)[\x00 ]*$`)

// archivedBy returns the name of the file that a process is archiving, or nothing if it is no archiver.
func archivedBy(pid uint32) (string, error) {
	title, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	if match := archivingTitle.FindSubmatch(title); match != nil {
		return string(match[1]), nil
	}
	return "", err
}
