// Package server runs PostgreSQL's own programs, unmodified, as an ordinary user.
//
// A server listens only on a Unix socket in its home, and no program outlives
// the process that started it.
package server

import (
	"path/filepath"

	"cellmend/internal/child"
)

const (
	// Superuser is the administrator's role in a new cluster.
	Superuser = "postgres"
	// inherited is the home as a child sees it. Through it a socket's name stays
	// within the kernel's 107 bytes, and another user needs no access to the
	// directories above.
	inherited = "/proc/self/fd/3"
	// StandbyFile keeps the server of its data directory in recovery.
	StandbyFile = "standby.signal"
	// draftSuffix marks a file that is about to take another's place.
	draftSuffix = ".draft"
)

// Home is all that one server needs on its machine. Its parts can be handed out alone.
type Home struct {
	*Dir
	*Launcher
	*Connector
}

// OpenHome makes or opens a home, and ends any server that was left running there.
// It runs whichever programs are of its data's version: in the directories that binDir lists as PATH does, or else among those installed.
func OpenHome(path, binDir string) (*Home, error) {
	dir, err := openDir(path)
	if err != nil {
		return nil, err
	}
	connector := &Connector{home: dir, door: child.NewDoor()}
	launcher := &Launcher{Dir: dir, connector: connector, programs: programs{named: filepath.SplitList(binDir)}}
	return &Home{dir, launcher, connector}, nil
}

// Close releases the home. An archive_command that has outlived its server loses its log, as it would at the end of this process.
func (h *Home) Close() error {
	for reading := range h.alarms.Range {
		reading.(*alarm).hangUp()
	}
	return h.Dir.Close()
}
