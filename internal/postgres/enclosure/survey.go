package enclosure

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// Survey is some walls as they stood at one moment, with no link in any hidden path. A mount is tied to a file and not to its name,
// so it also notes which file each path named.
type Survey struct {
	Walls
	files map[string]file
}

type file struct {
	device, inode uint64
	hidden        bool
}

// Survey looks at each path, and drops those that do not exist.
func (w Walls) Survey() Survey {
	s := Survey{Walls: Walls{Copied: w.Copied, ByLandlock: w.ByLandlock}, files: map[string]file{}}
	note := func(path string, hidden bool, list *[]string) {
		var info syscall.Stat_t
		if _, known := s.files[path]; !known && syscall.Lstat(path, &info) == nil {
			s.files[path], *list = file{info.Dev, info.Ino, hidden}, append(*list, path)
		}
	}
	for _, path := range w.Hidden {
		note(Resolved(path), true, &s.Hidden)
	}
	for _, path := range w.Shown {
		note(path, false, &s.Shown)
	}
	return s
}

// Join returns a survey of the walls of both. What this one hides, the other can't show.
func (s Survey) Join(more Survey) Survey {
	files := map[string]file{}
	maps.Copy(files, s.files)
	for path, f := range more.files {
		if !s.Refuses(path) {
			files[path] = f
		}
	}
	s.Hidden, s.Shown, s.files = nil, nil, files
	for _, path := range slices.Sorted(maps.Keys(files)) {
		if files[path].hidden {
			s.Hidden = append(s.Hidden, path)
		} else {
			s.Shown = append(s.Shown, path)
		}
	}
	return s
}

// Outermost drops the hidden paths that another cover hides anyway. Each would cost a mount at every start, and a rebuild whenever its file is replaced.
func (s Survey) Outermost() Survey {
	files := maps.Clone(s.files)
	s.Hidden = slices.DeleteFunc(slices.Clone(s.Hidden), func(path string) bool {
		needless := s.Refuses(filepath.Dir(path))
		if needless {
			delete(files, path)
		}
		return needless
	})
	s.files = files
	return s
}

// Covers reports whether a path is itself one of the hidden ones.
func (s Survey) Covers(path string) bool { return s.files[path].hidden }

// Refuses reports whether a path is in a hidden directory, and in nothing there that is shown.
func (s Survey) Refuses(path string) bool {
	for ; path != "/"; path = filepath.Dir(path) {
		if f, listed := s.files[path]; listed {
			return f.hidden
		}
	}
	return false
}

// Changed returns the outermost hidden paths, of either survey, at or within which the two differ.
func (s Survey) Changed(next Survey) (paths []string) {
	hidden := slices.Sorted(slices.Values(slices.Concat(s.Hidden, next.Hidden)))
	for _, files := range []map[string]file{s.files, next.files} {
		for path := range files {
			if s.files[path] == next.files[path] {
				continue
			}
			if i := slices.IndexFunc(hidden, func(top string) bool { return Within(path, top) }); i >= 0 {
				paths = append(paths, hidden[i])
			}
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// Within reports whether a path is a directory's, or below it.
func Within(path, dir string) bool {
	return path == dir || strings.HasPrefix(path, strings.TrimSuffix(dir, "/")+"/")
}
