package disk

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func command(t *testing.T, words ...string) string {
	t.Helper()
	out, err := exec.Command(words[0], words[1:]...).CombinedOutput()
	if err != nil {
		t.Skipf("it needs root, loop devices and ext4, and %q said %s (%v)", words, out, err)
	}
	return strings.TrimSpace(string(out))
}

// loopDevice returns a device on a file or on another device, until the test ends.
func loopDevice(t *testing.T, backing string) string {
	device := command(t, "losetup", "--find", "--show", backing)
	t.Cleanup(func() { _ = exec.Command("losetup", "--detach", device).Run() })
	return device
}

func mount(t *testing.T, device string) string {
	dir := t.TempDir()
	command(t, "mount", device, dir)
	t.Cleanup(func() { _ = exec.Command("umount", dir).Run() })
	return dir
}

// The file system is on a loop device, which is on a second one, which is on an image. The second one's
// page cache stands for a disk's volatile cache: only a flush takes a write on to the image. So
// a copy of the image is what a power loss would leave.
func TestAnAppendSurvivesTheLossOfTheDisksCache(t *testing.T) {
	for _, features := range []string{"has_journal", "^has_journal"} {
		t.Run(features, func(t *testing.T) {
			image, left := filepath.Join(t.TempDir(), "image"), filepath.Join(t.TempDir(), "left")
			command(t, "mkfs.ext4", "-q", "-b", "4096", "-O", features, image, "16M")
			dir := mount(t, loopDevice(t, loopDevice(t, image)))
			withLog(t, dir, itself, func(r *logRig) {
				command(t, "sync", "--file-system", dir)
				// These land on zeros, make more zeros, and lengthen the file.
				for _, step := range []struct{ appends, length, reserve int }{{40, 150, 4 * block}, {3, 150, 8 * block}, {3, 5 * block, 0}} {
					r.check(r.append(step.length, step.reserve))
					for range step.appends {
						r.check(r.append(step.length, 0))
					}
					command(t, "cp", image, left)
					_ = exec.Command("e2fsck", "-fy", left).Run() // It exits 1 when it has recovered.
					got, err := exec.Command("debugfs", "-R", "cat /log", left).Output()
					if got = bytes.TrimRight(got, "\x00"); !bytes.Equal(got, r.want) {
						t.Fatalf("%d of %d bytes survived, with %v", len(got), len(r.want), err)
					}
				}
				if direct, ok := r.log.(*directLog); !ok || !direct.uncached {
					t.Skip("this kernel has no direct writes, so only plain ones were tried")
				}
			})
		})
	}
}
