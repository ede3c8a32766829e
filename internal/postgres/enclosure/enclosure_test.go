package enclosure

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

func shell(t *testing.T, script, dir string) *exec.Cmd {
	if err := exec.CommandContext(t.Context(), "unshare", "-rm", "true").Run(); err != nil {
		t.Skip("this machine allows no namespaces: ", err)
	}
	cmd := exec.CommandContext(t.Context(), "sh", "-c", script, dir)
	// A server is never root in its namespace.
	cmd.SysProcAttr = &syscall.SysProcAttr{
		UidMappings: []syscall.SysProcIDMap{{ContainerID: 1000, HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: 1000, HostID: os.Getegid(), Size: 1}},
	}
	return cmd
}

func TestAnEnclosedCommandReadsOnlyWhatItIsShown(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"certs/ca.crt", "certs/host.key", "password", "replicas/own/home/mine", "replicas/other/theirs", "archive/wal"} {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(filepath.Base(name)+" "), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	home, err := os.Open(dir + "/replicas/own/home")
	if err != nil {
		t.Fatal(err)
	}
	defer home.Close()
	cmd := shell(t, `cd "$0"; exec 2>/dev/null; umount -l certs replicas password
		cat */* password replicas/*/* /proc/self/fd/3/* /proc/self/fd/3/../../other/* /proc/$PPID/root"$0"/password
		touch replicas/own/home/new && printf wrote; touch replicas/new && printf lost; true`, dir)
	cmd.Dir, cmd.Env, cmd.ExtraFiles, cmd.Stderr = "/", os.Environ(), []*os.File{home}, os.Stderr
	walls := Walls{Hidden: []string{dir + "/certs", dir + "/password", dir + "/replicas", dir + "/missing"}, Shown: []string{dir + "/certs/ca.crt"}}
	walls.Enclose(cmd, Home{Path: home.Name()})
	if got, err := cmd.Output(); err != nil || string(got) != "wal ca.crt mine wrote" {
		t.Errorf("it said %q, %v", got, err)
	}
}

func TestAnEnclosedCommandOwnsTheFilesOfACopiedDirectory(t *testing.T) {
	dir := t.TempDir()
	err := errors.Join(os.WriteFile(dir+"/site", []byte("site "), 0o644), os.Symlink("site", dir+"/link"), os.Symlink("gone", dir+"/broken"),
		os.Mkdir(dir+"/more", 0o755), os.WriteFile(dir+"/more/deep", []byte("deep "), 0o644))
	if os.Geteuid() == 0 {
		err = errors.Join(err, os.Chown(dir+"/site", 1, 1))
	}
	home, unopened := os.Open(t.TempDir())
	if err := errors.Join(err, unopened); err != nil {
		t.Fatal(err)
	}
	defer home.Close()
	cmd := shell(t, `cd "$0"; cat site link more/deep; stat --printf '%u %F, ' site link; touch new 2>/dev/null || printf sealed`, dir)
	cmd.Env, cmd.ExtraFiles, cmd.Stderr = append(os.Environ(), "LC_ALL=C"), []*os.File{home}, os.Stderr
	Walls{Copied: []string{dir}}.Enclose(cmd, Home{Path: home.Name()})
	if got, err := cmd.Output(); err != nil || string(got) != "site site deep 1000 regular file, 1000 regular file, sealed" {
		t.Errorf("it said %q, %v", got, err)
	}
}
