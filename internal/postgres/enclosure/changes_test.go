package enclosure

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	ll "github.com/landlock-lsm/go-landlock/landlock/syscall"
	"golang.org/x/sys/unix"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// put makes files, each with its own name in it.
func put(t *testing.T, dir string, names ...string) {
	for _, name := range names {
		path := filepath.Join(dir, name)
		must(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(filepath.Base(name)+" "), 0o600)))
	}
}

// dirOnDisk is outside sharedMemory, where TMPDIR may be. Landlock refuses nothing there, and a namespace has each mount there twice.
func dirOnDisk(t *testing.T) string {
	dir, err := os.MkdirTemp("/var/tmp", "enclosure")
	must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return Resolved(dir)
}

// prisoner is an enclosed shell that takes commands.
type prisoner struct {
	*exec.Cmd
	home    Home
	asks    io.Writer
	answers *bufio.Reader
}

func imprison(t *testing.T, cmd *exec.Cmd, walls Walls, home string) *prisoner {
	put(t, home, "mine")
	dir, err := os.Open(home)
	must(t, err)
	defer dir.Close()
	cmd.Env, cmd.ExtraFiles, cmd.Stderr = os.Environ(), []*os.File{dir}, os.Stderr
	asks, err := cmd.StdinPipe()
	must(t, err)
	answers, err := cmd.StdoutPipe()
	must(t, err)
	walls.Enclose(cmd, Home{Path: home})
	must(t, cmd.Start())
	t.Cleanup(func() { _ = asks.Close(); _ = cmd.Wait() })
	return &prisoner{cmd, Home{Path: home}, asks, bufio.NewReader(answers)}
}

const obey = `cd "$0"; exec sh`

func (p *prisoner) says(t *testing.T, command, want string) {
	t.Helper()
	_, err := fmt.Fprintf(p.asks, "{ %s; } 2>/dev/null; echo\n", command)
	must(t, err)
	if got, err := p.answers.ReadString('\n'); err != nil || strings.TrimSpace(got) != want {
		t.Errorf("%s gives %q, %v, and not %q", command, got, err, want)
	}
}

// hidingTheirs hides the entries of a directory's folder "archive" whose names begin so.
func hidingTheirs(dir string) Survey {
	var walls Walls
	entries, _ := os.ReadDir(dir + "/archive")
	walls.HideIn(dir+"/archive", entries, func(entry os.DirEntry) bool { return strings.HasPrefix(entry.Name(), "theirs") })
	return walls.Survey()
}

func TestARunningCommandsWallsCanBeChanged(t *testing.T) {
	dir := Resolved(t.TempDir())
	put(t, dir, "archive/theirs1/a", "archive/key")
	built := Walls{}.Survey()
	p := imprison(t, shell(t, obey, dir), built.Walls, dir+"/home")
	rebuild := func(next Survey) {
		t.Helper()
		must(t, built.Rebuild(p.Process.Pid, next, p.home))
		built = next
	}
	const readAll = "cat archive/*/* archive/key"
	p.says(t, readAll, "a key")
	rebuild(hidingTheirs(dir))
	p.says(t, readAll, "key")

	put(t, dir, "archive/theirs2/b", "archive/own/c", "renewed")
	must(t, os.Rename(dir+"/renewed", dir+"/archive/key"))
	p.says(t, "cat archive/*/*", "")
	rebuild(hidingTheirs(dir))
	p.says(t, "umount -l archive; printf d > archive/own/d; printf lost > archive/e; "+readAll, "c drenewed")
	if _, err := os.Stat(dir + "/archive/own/d"); err != nil {
		t.Error("the command's own file is lost: ", err)
	}

	rebuild(Walls{}.Survey())
	p.says(t, readAll, "c da b renewed")
}

func TestAPlantedLinkShowsNothing(t *testing.T) {
	dir := Resolved(t.TempDir())
	put(t, dir, "archive/theirs/a", "certs/key")
	must(t, errors.Join(os.Symlink("theirs", dir+"/archive/own"), os.Symlink("certs", dir+"/swapped")))
	walls := hidingTheirs(dir).Walls.Join(Walls{Hidden: []string{dir + "/certs"}, Shown: []string{dir + "/swapped/key"}})
	imprison(t, shell(t, obey, dir), walls, dir+"/home").says(t, "cat archive/*/* certs/key swapped/key home/mine", "mine")
}

func TestNoHelperJoinsACommandsOwnNamespaces(t *testing.T) {
	dir := Resolved(t.TempDir())
	put(t, dir, "archive/theirs/a")
	p := imprison(t, shell(t, `cd "$0"; exec unshare -rm sh`, dir), Walls{}, dir+"/home")
	p.says(t, "printf ready", "ready")
	if err := (Survey{}).Rebuild(p.Process.Pid, hidingTheirs(dir), p.home); !strings.Contains(fmt.Sprint(err), "has left") {
		t.Errorf("the rebuilding gives %v", err)
	}
}

func TestAnEnclosedCommandSharesNoMemorySegments(t *testing.T) {
	segment, err := os.CreateTemp(sharedMemory, "segment")
	must(t, err)
	defer os.Remove(segment.Name())
	must(t, segment.Close())
	dir := t.TempDir()
	p := imprison(t, shell(t, obey, dir), Walls{}, dir+"/home")
	p.says(t, fmt.Sprintf("test -e %s && printf seen; printf own > %[1]s; cat %[1]s", segment.Name()), "own")
	if text, err := os.ReadFile(segment.Name()); err != nil || len(text) > 0 {
		t.Errorf("the machine's segment has %q, %v", text, err)
	}
}

func TestLandlockRefusesWhatIsHidden(t *testing.T) {
	version, _ := ll.LandlockGetABIVersion()
	if version < leastLandlock {
		t.Skip("this kernel has no Landlock")
	}
	dir := dirOnDisk(t)
	put(t, dir, "archive/theirs/a", "archive/own/b", "replicas/other/c", "key", "plain")
	walls := hidingTheirs(dir).Walls.Join(Walls{Hidden: []string{dir + "/replicas", dir + "/key"}})
	walls.ByLandlock = true
	cmd := exec.CommandContext(t.Context(), "sh", "-c", obey, dir)
	cmd.SysProcAttr = new(syscall.SysProcAttr)
	p := imprison(t, cmd, walls, dir+"/replicas/own")
	p.says(t, "printf ready", "ready")
	put(t, dir, "archive/theirs-later/d")
	p.says(t, `cat archive/*/* replicas/*/* key plain /proc/$PPID/root$PWD/key /proc/self/fd/3/../other/c`, "b mine plain")
	p.says(t, "printf new > replicas/own/new; mv replicas/own/new archive/own/; ln key archive/own/; rm archive/theirs/a; cat archive/own/*; printf %s archive/theirs/*", "b newarchive/theirs/a")
	if version >= 6 {
		p.says(t, "kill -0 $PPID && printf outward; kill -0 $$ && printf inward", "inward")
	}
}

func TestRootInAContainerCanEncloseAnotherUsersCommand(t *testing.T) {
	if version, _ := ll.LandlockGetABIVersion(); version < leastLandlock || os.Geteuid() != 0 {
		t.Skip("this takes root, and Landlock")
	}
	// Docker's root lacks this capability. The thread ends with the test, since it stays locked.
	runtime.LockOSThread()
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	must(t, unix.Capget(&header, &sets[0]))
	sets[0].Effective &^= 1 << unix.CAP_DAC_READ_SEARCH
	sets[0].Permitted &^= 1 << unix.CAP_DAC_READ_SEARCH
	must(t, unix.Capset(&header, &sets[0]))
	dir := Resolved(t.TempDir())
	put(t, dir, "private/roots")
	must(t, os.Mkdir(dir+"/private/home", 0o755))
	cmd := exec.CommandContext(t.Context(), "sh")
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1, Gid: 1}}
	p := imprison(t, cmd, Walls{ByLandlock: true}, dir+"/private/home")
	p.says(t, fmt.Sprintf("ls /proc/self/fd/3/ | tr -d '\\n'; cat %s/private/roots", dir), "mine")
}

func TestOldWallsKeepNoDeletedFileOnTheDisk(t *testing.T) {
	dir := dirOnDisk(t)
	put(t, dir, "archive/theirs/a", "archive/deleted", "archive/replaced")
	built := hidingTheirs(dir)
	p := imprison(t, shell(t, obey, dir), built.Walls, dir+"/home")
	p.says(t, "cat archive/*", "deleted replaced")
	put(t, dir, "renewed")
	// The first change buries the mounts of both files under a second pair.
	for _, change := range []func() error{
		func() error { return os.Mkdir(dir+"/archive/own", 0o700) },
		func() error { return os.Remove(dir + "/archive/deleted") },
		func() error { return os.Rename(dir+"/renewed", dir+"/archive/replaced") },
	} {
		must(t, change())
		next := hidingTheirs(dir)
		must(t, built.Rebuild(p.Process.Pid, next, p.home))
		built = next
	}
	p.says(t, `grep -c "//deleted $PWD/" /proc/self/mountinfo | tr '\n' ' '; cat archive/* archive/*/*`, "0 renewed")
}
