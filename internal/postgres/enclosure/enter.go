package enclosure

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// Enter returns at once, unless this process was started for an enclosed command. It then becomes that command, or exits.
func Enter() {
	if encoded, ordered := os.LookupEnv(orderVariable); ordered {
		fmt.Fprintf(os.Stderr, "%s can't be confined: %v\n", os.Args[0], become(encoded))
		os.Exit(1)
	}
}

func become(encoded string) error {
	runtime.LockOSThread() // capabilities and the signal belong to a thread
	var o order
	if err := errors.Join(json.Unmarshal([]byte(encoded), &o), os.Unsetenv(orderVariable)); err != nil {
		return err
	}
	o.Shown = append(o.Shown, o.Home.Path)
	if err := o.build(); err != nil {
		return err
	}
	err := errors.Join(o.Home.reopen(), unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0),
		unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(o.DeathSignal), 0, 0, 0))
	if err != nil {
		return err
	}
	return syscall.Exec(o.Program, os.Args, os.Environ())
}

// place is a path as it was before anything was covered. The exec closes its descriptor.
type place struct {
	path string
	fd   int
	info os.FileInfo
}

func (p place) byDescriptor() string { return fmt.Sprint("/proc/self/fd/", p.fd) }

func locate(paths []string) (places []place, _ error) {
	for _, path := range paths {
		fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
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

func (w Walls) build() error {
	hidden, err := locate(w.Hidden)
	shown, unlocated := locate(w.Shown)
	copied, uncopied := locate(w.Copied)
	err = errors.Join(err, unlocated, uncopied)
	each := func(places []place, step func(place) error) {
		for _, p := range places {
			if failure := step(p); failure != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", p.path, failure))
			}
		}
	}
	each(copied, place.replaceWithCopy)
	each(hidden, place.cover)
	each(shown, place.uncover)
	each(hidden, place.seal)
	return err
}

func (p place) cover() error {
	if p.info.IsDir() {
		return unix.Mount("cellmend", p.byDescriptor(), "tmpfs", 0, "mode=700")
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
		kept, unlocated := locate([]string{original})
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
	if _, hidden := os.Stat(p.path); hidden == nil {
		return nil
	}
	err := os.MkdirAll(filepath.Dir(p.path), 0o700)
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
	return unix.Mount("", p.path, "", unix.MS_REMOUNT|unix.MS_RDONLY, "")
}

// reopen replaces the inherited descriptor, whose ".." leads to the directories as they are outside.
func (h Home) reopen() error {
	const inherited = 3
	fd, err := unix.Open(h.Path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil && h.Locked {
		err = unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
	}
	if err != nil {
		return fmt.Errorf("%s: %w", h.Path, err)
	}
	return unix.Dup3(fd, inherited, 0)
}
