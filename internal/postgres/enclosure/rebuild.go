package enclosure

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Rebuild gives a running program the next walls in place of these. The program must have been enclosed by this process, in namespaces.
//
// A helper joins the program's user namespace, builds the new walls in a mount namespace that nobody else sees, and then lays each
// changed place over the program's old view of it. So there is no moment at which the program sees a place with no cover.
func (s Survey) Rebuild(pid int, next Survey, home Home) error {
	changed := s.Changed(next)
	if len(changed) == 0 {
		return nil
	}
	mounts, err := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", pid))
	if err != nil {
		return err
	}
	defer mounts.Close()
	users, err := ownerOf(mounts)
	if err != nil {
		return err
	}
	defer users.Close()
	said, stderr, err := os.Pipe()
	if err != nil {
		return err
	}
	defer said.Close()
	o := order{Walls: Walls{Hidden: next.Hidden, Shown: next.Shown}, Home: home, Changed: changed}
	o.Dropped = slices.DeleteFunc(slices.Clone(s.Shown), func(path string) bool { return slices.Contains(next.Shown, path) })
	helper, err := startIn(users, mounts, stderr, o.variable())
	if err := errors.Join(err, stderr.Close()); err != nil {
		return err
	}
	complaint, _ := io.ReadAll(said) // the status says whether it failed
	status, err := helper.Wait()
	if err == nil && !status.Success() {
		err = fmt.Errorf("%v: %s", status, bytes.TrimSpace(complaint))
	}
	return err
}

// ownerOf returns the user namespace that a mount namespace belongs to, if Enclose can have made that. A program may make deeper ones
// for itself. It has every capability in those, and could take over a helper that joined it.
func ownerOf(mounts *os.File) (*os.File, error) {
	related := func(to *os.File, request uint) (*os.File, error) {
		fd, err := unix.IoctlRetInt(int(to.Fd()), request)
		return os.NewFile(uintptr(fd), "a user namespace"), os.NewSyscallError("ioctl", err)
	}
	users, err := related(mounts, unix.NS_GET_USERNS)
	if err != nil {
		return nil, err
	}
	parent, err := related(users, unix.NS_GET_PARENT)
	if err != nil {
		return nil, errors.Join(err, users.Close())
	}
	defer parent.Close()
	theirs, _ := parent.Stat() // a file that can't be looked at is the same as no other
	if ours, _ := os.Stat("/proc/self/ns/user"); !os.SameFile(ours, theirs) {
		return nil, errors.Join(errors.New("the program has left its namespaces"), users.Close())
	}
	return users, nil
}

// graft is the helper's work. Its standard input is the program's mount namespace.
func (o order) graft() error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	if err := o.build(); err != nil {
		return err
	}
	changed, err := locateExactly(o.Changed...)
	for i, p := range changed {
		tree, uncloned := unix.OpenTree(p.fd, "", unix.OPEN_TREE_CLONE|unix.AT_RECURSIVE|unix.AT_EMPTY_PATH)
		changed[i].fd, err = tree, errors.Join(err, os.NewSyscallError("open_tree", uncloned))
	}
	if err := errors.Join(err, os.NewSyscallError("setns", unix.Setns(unix.Stdin, unix.CLONE_NEWNS))); err != nil {
		return err
	}
	buried, _ := locate(unix.O_NOFOLLOW, slices.DeleteFunc(slices.Concat(o.Shown, o.Dropped), func(path string) bool {
		return !slices.ContainsFunc(changed, func(p place) bool { return Within(path, p.path) })
	})...) // a place that can't be opened only keeps its mount
	err = each(changed, func(p place) error {
		return unix.MoveMount(p.fd, "", unix.AT_FDCWD, p.path, unix.MOVE_MOUNT_F_EMPTY_PATH)
	})
	if err != nil {
		return err
	}
	// A file's mount keeps its space in use after it is deleted. A directory's must stay, since its removal would take off the covers within it.
	for _, p := range buried {
		if p.info.Mode().IsRegular() {
			_ = unix.Unmount(p.byDescriptor(), unix.MNT_DETACH) // a file that was not behind a cover has no mount
		}
	}
	return nil
}
