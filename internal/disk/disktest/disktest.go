// Package disktest gives a test a real file system on a disk that can lose power. It needs root and loop devices, and skips the test without them.
package disktest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// makers has the command that makes each kind of file system on an image.
var makers = map[string]string{
	"ext4":                 "mkfs.ext4 -q -b 4096 -J size=4 -E lazy_itable_init=1,lazy_journal_init=1",
	"ext4 with no journal": "mkfs.ext4 -q -b 4096 -O ^has_journal",
	"xfs":                  "mkfs.xfs -q",
}

// imageBytes is the least that XFS takes. The image has holes.
const imageBytes = 300 << 20

// Disk is a file system on a loop device, which is on a second one, which is on an image. The second one's page cache stands
// for a disk's volatile cache: only a flush takes a write on to the image. So the image is what a power loss would leave.
type Disk struct {
	// Dir is where it is mounted.
	Dir string

	t    *testing.T
	kind string
	// image is in memory, where it can be sealed against writes in an instant.
	image *os.File
	// devices are the upper and the lower, as far as they are attached.
	devices []string
}

// Each runs a test on each kind of file system.
func Each(t *testing.T, test func(*testing.T, *Disk)) {
	for kind := range makers {
		t.Run(kind, func(t *testing.T) { test(t, New(t, kind)) })
	}
}

// New mounts an empty file system, such as "ext4", until the test ends.
func New(t *testing.T, kind string) *Disk {
	d := &Disk{Dir: t.TempDir(), t: t, kind: kind}
	d.newImage()
	t.Cleanup(func() { d.unmount(); d.image.Close() })
	d.check(d.image.Truncate(imageBytes))
	d.run(t.Skipf, append(strings.Fields(makers[kind]), d.image.Name())...)
	d.mount(t.Skipf)
	return d
}

func (d *Disk) newImage() {
	fd, err := unix.MemfdCreate("disk", unix.MFD_ALLOW_SEALING|unix.MFD_CLOEXEC)
	d.check(err)
	d.image = os.NewFile(uintptr(fd), fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), fd))
}

func (d *Disk) check(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

func (d *Disk) run(fail func(string, ...any), words ...string) string {
	d.t.Helper()
	out, err := exec.Command(words[0], words[1:]...).CombinedOutput()
	if err != nil {
		fail("%q said %s (%v)", words, out, err)
	}
	return strings.TrimSpace(string(out))
}

func (d *Disk) mount(fail func(string, ...any)) {
	top := d.image.Name()
	for range 2 {
		top = d.run(fail, "losetup", "--find", "--show", top)
		d.devices = append([]string{top}, d.devices...)
	}
	words := []string{"mount", top, d.Dir}
	if d.kind == "xfs" {
		words = append(words, "-o", "nouuid") // Its earlier self may linger under the same id.
	}
	d.run(fail, words...)
}

// unmount is lazy, since a child that another test is starting has this one's files open for a moment.
func (d *Disk) unmount() {
	_ = unix.Unmount(d.Dir, unix.MNT_DETACH) // It may never have been mounted.
	for _, device := range d.devices {
		d.run(d.t.Errorf, "losetup", "--detach", device)
	}
	d.devices = nil
}

// Cut takes the power away. Whatever has not been flushed is lost, and every later sync fails.
// Shutting the file system down would not do, since ext4 flushes the disk as it gives up its journal.
func (d *Disk) Cut() {
	_, err := unix.FcntlInt(d.image.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_WRITE)
	d.check(err)
}

// Restore mounts what a Cut has left.
func (d *Disk) Restore() {
	d.unmount()
	left := d.image
	defer left.Close()
	d.newImage()
	d.run(d.t.Fatalf, "cp", "--sparse=always", left.Name(), d.image.Name())
	if d.kind == "ext4 with no journal" {
		_ = exec.Command("e2fsck", "-fy", d.image.Name()).Run() // It exits 1 when it has recovered.
	}
	d.mount(d.t.Fatalf)
}

// Fill leaves no room on it, until the result is called.
func (d *Disk) Fill() (free func()) {
	filler, err := os.Create(filepath.Join(d.Dir, "filler"))
	d.check(err)
	defer filler.Close()
	var size int64
	for step := int64(imageBytes); step >= 4096; {
		if unix.Fallocate(int(filler.Fd()), 0, size, step) == nil {
			size += step
		} else {
			step /= 2
		}
	}
	d.check(filler.Sync())
	return func() {
		d.check(os.Truncate(filler.Name(), 0))
		d.run(d.t.Fatalf, "sync", "--file-system", d.Dir)
	}
}
