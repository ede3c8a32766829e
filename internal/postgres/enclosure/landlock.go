package enclosure

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/landlock-lsm/go-landlock/landlock"
	ll "github.com/landlock-lsm/go-landlock/landlock/syscall"
)

const (
	// leastLandlock is the version of Linux 5.19. The one before lets no file be moved to another directory.
	leastLandlock = 2
	fileAccess    = ll.AccessFSExecute | ll.AccessFSWriteFile | ll.AccessFSReadFile | ll.AccessFSTruncate | ll.AccessFSResolveUnix
	// dirAccess leaves out the listing of a directory, which stays allowed everywhere, since a rule for / would be inherited by all.
	dirAccess = fileAccess | ll.AccessFSRemoveDir | ll.AccessFSRemoveFile | ll.AccessFSMakeDir | ll.AccessFSMakeReg |
		ll.AccessFSMakeSock | ll.AccessFSMakeFifo | ll.AccessFSMakeSym | ll.AccessFSRefer
)

// restrict has Landlock refuse what is hidden. Its rules can only allow, so there is one for each entry that lies beside the way to a hidden path.
func (o order) restrict() error {
	if version, err := ll.LandlockGetABIVersion(); version < leastLandlock {
		return errors.Join(fmt.Errorf("the kernel has no Landlock of version %d or later", leastLandlock), err)
	}
	// A server must be able to make files in sharedMemory, so nothing there can be refused.
	hidden := slices.DeleteFunc(slices.Clone(o.Hidden), func(path string) bool { return Within(path, sharedMemory) })
	var rules []landlock.Rule
	var allow func(path string)
	allow = func(path string) {
		places, _ := locateExactly(path) // what can't be opened stays refused
		if len(places) == 0 {
			return
		}
		switch p := places[0]; {
		case p.info.Mode().Type() == os.ModeSymlink || slices.Contains(hidden, path):
		case !p.info.IsDir():
			rules = append(rules, landlock.PathAccess(fileAccess, p.byDescriptor()))
		case !slices.ContainsFunc(hidden, func(secret string) bool { return Within(secret, path) }):
			rules = append(rules, landlock.PathAccess(dirAccess, p.byDescriptor()))
		default:
			entries, _ := os.ReadDir(path) // what is not listed stays refused
			for _, entry := range entries {
				allow(filepath.Join(path, entry.Name()))
			}
		}
	}
	for _, path := range append(o.Shown, "/", Resolved(o.Home.Path)) {
		allow(path)
	}
	if err := (landlock.Config{HandledAccessFS: dirAccess}).BestEffort().RestrictPaths(rules...); err != nil {
		return err
	}
	return keepSignalsIn()
}

// keepSignalsIn keeps the program from stopping the machine's other replicas. Before Linux 6.12 it does nothing.
func keepSignalsIn() error {
	return landlock.Config{Scoped: ll.ScopeSignal}.BestEffort().RestrictScoped()
}
