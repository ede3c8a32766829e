package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"

	"cellmend/internal/password"
)

// Program is the path of a mysqld.
type Program string

// Find returns the mysqld in a directory, or else on PATH or in /usr/sbin. It refuses a version that is not supported.
func Find(ctx context.Context, dir string) (Program, error) {
	places := []string{"mysqld", "/usr/sbin/mysqld"}
	if dir != "" {
		places = []string{dir + "/mysqld"}
	}
	for _, place := range places {
		path, err := exec.LookPath(place)
		if err != nil {
			continue
		}
		said, err := exec.CommandContext(ctx, path, "--no-defaults", "--version").CombinedOutput()
		if err != nil {
			return "", fmt.Errorf("%s does not run: %w: %s", path, err, bytes.TrimSpace(said))
		}
		path, err = filepath.Abs(path)
		return Program(path), errors.Join(err, checkVersion(string(said)))
	}
	return "", fmt.Errorf("%w: install MySQL 8.4 or 9, and put its mysqld on PATH or give --bin-dir", ErrNotInstalled)
}

// ErrNotInstalled means that no mysqld was found.
var ErrNotInstalled = errors.New("there is no MySQL server")

func checkVersion(said string) error {
	if strings.Contains(said, "MariaDB") || !regexp.MustCompile(` Ver (8\.4|9\.\d+)\.\d`).MatchString(said) {
		return fmt.Errorf("only MySQL 8.4 and 9 are supported, and this is %s", strings.TrimSpace(said))
	}
	return nil
}

// command returns one that reads no option file, and dies with the thread that starts it. Each setting is name=value.
func (p Program) command(ctx context.Context, data string, settings ...[]string) *exec.Cmd {
	args := []string{"--no-defaults", "--datadir=" + data}
	if os.Geteuid() == 0 {
		args = append(args, "--user=root")
	}
	for _, some := range settings {
		for _, setting := range some {
			args = append(args, "--"+setting)
		}
	}
	cmd := exec.CommandContext(ctx, string(p), args...)
	cmd.Dir, cmd.Env = "/", []string{"PATH=" + os.Getenv("PATH"), "LC_ALL=C"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return cmd
}

// Initialize makes a new data directory, whose only account is AdminUser.
func (p Program) Initialize(ctx context.Context, data string, hash password.SHA2, settings []string) error {
	script := data + ".sql"
	if err := os.WriteFile(script, []byte(adminStatements(hash)+"drop user root@localhost;\n"), 0o600); err != nil {
		return err
	}
	own := []string{"initialize-insecure", "skip-log-bin", "init_file=" + script}
	var said words
	cmd := p.command(ctx, data, defaultSettings(), settings, closedSettings(), own)
	cmd.Stderr = &said
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := cmd.Run(); err != nil {
		return said.explain(err)
	}
	return os.Remove(script)
}
