package enclosure

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// place is a path as it was before anything was covered. The exec closes its descriptor.
type place struct {
	path string
	fd   int
	info os.FileInfo
}

func (p place) byDescriptor() string { return fmt.Sprint("/proc/self/fd/", p.fd) }

// locate takes more flags for open.
func locate(flags int, paths ...string) (places []place, _ error) {
	for _, path := range paths {
		fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC|flags, 0)
		if errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission) {
			continue
		}
		p := place{path: path, fd: fd}
		if err == nil {
			p.info, err = os.Stat(p.byDescriptor())
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		places = append(places, p)
	}
	return places, nil
}

// locateExactly follows no link, and passes over a path that leads through one.
func locateExactly(paths ...string) ([]place, error) {
	places, err := locate(unix.O_NOFOLLOW, paths...)
	return slices.DeleteFunc(places, func(p place) bool {
		reached, _ := os.Readlink(p.byDescriptor()) // nothing equals no path
		return reached != p.path
	}), err
}

// each passes over a place that has been deleted since it was located.
func each(places []place, step func(place) error) (err error) {
	for _, p := range places {
		if failure := step(p); failure != nil && !errors.Is(failure, os.ErrNotExist) {
			err = errors.Join(err, fmt.Errorf("%s: %w", p.path, failure))
		}
	}
	return err
}

// build makes the mounts, in the calling thread's namespace.
func (o order) build() error {
	hidden, err := locate(0, o.Hidden...)
	shown, unlocated := locateExactly(slices.Sorted(slices.Values(o.Shown))...) // a directory must come before what is in it
	home, homeless := locate(0, o.Home.Path)
	copied, uncopied := locate(0, o.Copied...)
	defer unix.Umask(unix.Umask(0)) // under root, the server's user must pass through what root makes
	return errors.Join(err, unlocated, homeless, uncopied, each(copied, place.replaceWithCopy),
		each(hidden, place.cover), each(append(shown, home...), place.uncover), each(hidden, place.seal))
}

// ownSharedMemory gives the namespace a sharedMemory of its own. The directories in that are no server's, and stay.
func ownSharedMemory() error {
	sharedMemory := Resolved(sharedMemory)
	entries, err := os.ReadDir(sharedMemory)
	if err != nil {
		return nil //nolint:nilerr // no server can use it either
	}
	var dirs []string
	for _, entry := range entries {
		if entry.IsDir() {
			dirs = append(dirs, filepath.Join(sharedMemory, entry.Name()))
		}
	}
	kept, err := locateExactly(dirs...)
	return errors.Join(err, unix.Mount("cellmend", sharedMemory, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=1777"), each(kept, place.uncover))
}

func (p place) cover() error {
	if p.info.IsDir() {
		return unix.Mount("cellmend", p.byDescriptor(), "tmpfs", 0, "mode=755")
	}
	return unix.Mount(os.DevNull, p.byDescriptor(), "", unix.MS_BIND, "")
}

// replaceWithCopy covers a whole directory, since an update's rename would take a mount off a single file.
// What can't be read as a file stays as it is.
func (p place) replaceWithCopy() error {
	entries, unlisted := os.ReadDir(p.path)
	if errors.Is(unlisted, os.ErrPermission) {
		return nil
	}
	err := errors.Join(unlisted, p.cover())
	if err != nil {
		return err
	}
	for _, entry := range entries {
		original, path := p.byDescriptor()+"/"+entry.Name(), filepath.Join(p.path, entry.Name())
		if text, unread := os.ReadFile(original); unread == nil {
			err = errors.Join(err, os.WriteFile(path, text, 0o600))
			continue
		}
		kept, unlocated := locate(0, original)
		err = errors.Join(err, unlocated)
		for _, other := range kept {
			other.path = path
			err = errors.Join(err, other.uncover())
		}
	}
	return errors.Join(err, p.seal())
}

// uncover puts a place back at its path, if a cover has hidden it.
func (p place) uncover() error {
	if _, hidden := os.Lstat(p.path); hidden == nil {
		return nil
	}
	err := os.MkdirAll(filepath.Dir(p.path), 0o755)
	if p.info.Mode().Type() == os.ModeSymlink {
		target := make([]byte, unix.PathMax)
		size, unread := unix.Readlinkat(p.fd, "", target)
		return errors.Join(err, unread, os.Symlink(string(target[:max(size, 0)]), p.path))
	}
	if p.info.IsDir() {
		err = errors.Join(err, os.Mkdir(p.path, 0o700))
	} else {
		err = errors.Join(err, unix.Mknod(p.path, unix.S_IFREG, 0))
	}
	return errors.Join(err, unix.Mount(p.byDescriptor(), p.path, "", unix.MS_BIND|unix.MS_REC, ""))
}

// seal makes a write to a cover fail, since it would be lost.
func (p place) seal() error {
	if !p.info.IsDir() {
		return nil
	}
	err := unix.Mount("", p.path, "", unix.MS_REMOUNT|unix.MS_RDONLY, "")
	if errors.Is(err, unix.EINVAL) {
		return nil // it is within another cover, where the path is a plain directory
	}
	return err
}
