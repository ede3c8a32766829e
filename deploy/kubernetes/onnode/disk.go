// Package onnode has what runs on a node: the supervisors of its long-lived pod, and the anchor that supplies them.
// None of it uses the Kubernetes API.
package onnode

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"cellmend/deploy/kubernetes/parcel"
)

// Disk is the folder of a node that holds one fleet's files. A container sees only its own part of it.
type Disk string

func (d Disk) of(role parcel.Role, name ...string) string {
	return filepath.Join(string(d), string(role), filepath.Join(name...))
}

func (d Disk) delivery(role parcel.Role) string { return d.of(role, "delivery") }

func (d Disk) program(name string) string { return filepath.Join(string(d), "programs", name) }

// stamp names the image that the programs came from, and is written after them.
func (d Disk) stamp() string { return d.program("image") }

// Own gives folders that the kubelet has made for root to a user. It is the only step that needs root.
func Own(user int, dirs []string) error {
	for _, dir := range dirs {
		info, err := os.Stat(dir)
		if err != nil {
			return err
		}
		if int(info.Sys().(*syscall.Stat_t).Uid) == user {
			continue
		}
		if err := errors.Join(os.Chmod(dir, 0o700), os.Chown(dir, user, user)); err != nil {
			return fmt.Errorf("%w: give that folder of the node to the user %d", err, user)
		}
	}
	return nil
}
