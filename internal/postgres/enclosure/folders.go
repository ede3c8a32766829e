package enclosure

import (
	"path/filepath"
	"syscall"
)

// Folders notes the directories that hold a survey's paths. One of them changes whenever such a path is made, removed or replaced,
// so a few calls can tell whether the hundreds of a new survey are needed.
type Folders map[string]stamp

type stamp struct {
	device, inode uint64
	changed       syscall.Timespec
}

func stampOf(dir string) stamp {
	var info syscall.Stat_t
	_ = syscall.Stat(dir, &info) // one that is missing has the zero stamp
	return stamp{info.Dev, info.Ino, info.Ctim}
}

// Folders notes how they stand now.
func (s Survey) Folders() Folders {
	folders := Folders{}
	for path := range s.files {
		if dir := filepath.Dir(path); folders[dir] == (stamp{}) {
			folders[dir] = stampOf(dir)
		}
	}
	return folders
}

// Changed reports whether any has changed since.
func (f Folders) Changed() bool {
	for dir, was := range f {
		if stampOf(dir) != was {
			return true
		}
	}
	return false
}
