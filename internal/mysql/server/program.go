package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"cellmend/internal/child"
	"cellmend/internal/password"
)

// Program is a mysqld.
type Program struct {
	Path string
	// supported is set once its version has been checked.
	supported *atomic.Bool
}

// Find returns the mysqld in a directory, or else on PATH or in /usr/sbin.
func Find(dir string) (Program, error) {
	places := []string{"mysqld", "/usr/sbin/mysqld"}
	if dir != "" {
		places = []string{dir + "/mysqld"}
	}
	for _, place := range places {
		if path, err := exec.LookPath(place); err == nil {
			path, err = filepath.Abs(path)
			return Program{path, new(atomic.Bool)}, err
		}
	}
	return Program{}, errors.New("there is no MySQL server: install MySQL 8.4 or 9, and put its mysqld on PATH or give --bin-dir")
}

// Supported refuses a version on which the guard has not been tested. Asking takes a tenth of a second, which a guard's start must not wait for.
func (p Program) Supported() error {
	if p.supported.Load() {
		return nil
	}
	said, err := exec.Command(p.Path, "--no-defaults", "--version").CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s does not run: %w: %s", p.Path, err, bytes.TrimSpace(said))
	}
	err = checkVersion(string(said))
	p.supported.Store(err == nil)
	return err
}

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
			if NameOf(setting) == "time_zone" {
				setting = "default_" + setting // The option has another name than its variable.
			}
			args = append(args, "--"+setting)
		}
	}
	// The server looks for its plugins beside the path that it is run by. A link is followed each time, since an upgrade may move it.
	target, _ := filepath.EvalSymlinks(p.Path) // The start then fails with the reason.
	cmd := exec.CommandContext(ctx, cmp.Or(target, p.Path), args...)
	cmd.Dir, cmd.Env = "/", []string{"PATH=" + os.Getenv("PATH"), "LC_ALL=C"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return cmd
}

// FileOptions returns what the option files give a plain server, each as on a command line, without its dashes.
// The flags say which files, as mysqld takes them.
func (p Program) FileOptions(ctx context.Context, flags ...string) ([]string, error) {
	cmd := exec.CommandContext(ctx, p.Path, append(flags, "--print-defaults")...)
	var complaints strings.Builder
	cmd.Stderr = &complaints
	said, err := cmd.Output()
	// It only warns of a file that it passes over.
	if err != nil || complaints.Len() > 0 {
		return nil, errors.Join(fmt.Errorf("the server's option files can't be read: %s", strings.TrimSpace(complaints.String())), err)
	}
	_, options, _ := strings.Cut(string(said), "\n")
	all := strings.Split(strings.TrimSuffix(" "+options, " \n"), " --")[1:]
	// It takes every option that begins with "password" for a secret, and hides the rest of the name too.
	shown := slices.DeleteFunc(slices.Clone(all), func(option string) bool { return option == "password=*****" })
	if len(shown) == len(all) {
		return all, nil
	}
	policy, err := p.passwordPolicy(ctx, flags)
	return append(shown, policy...), err
}

// passwordPolicy returns the options that begin with "password" from the end of the server's help, which has their values.
func (p Program) passwordPolicy(ctx context.Context, flags []string) (options []string, _ error) {
	// It prints them even if it then fails, as it does when the files name a directory that is gone.
	help, err := exec.CommandContext(ctx, p.Path, append(flags, "--persisted-globals-load=0", "--verbose", "--help")...).Output()
	for _, line := range regexp.MustCompile(`(?m)^(password\S+) +(\S+)$`).FindAllStringSubmatch(string(help), -1) {
		options = append(options, line[1]+"="+line[2])
	}
	if len(options) == 0 {
		return nil, errors.Join(errors.New("the server does not say what its option files set for passwords"), err)
	}
	return options, nil
}

// Initialize makes a new data directory, whose only account is AdminUser.
func (p Program) Initialize(ctx context.Context, data string, hash password.SHA2, settings []string) error {
	if err := p.Supported(); err != nil {
		return err
	}
	script := data + ".sql"
	statements := adminStatements(hash) + "drop user root@localhost;\ncreate user " + guardAccount + " account lock;\n" + giveZone + ";\n"
	if err := os.WriteFile(script, []byte(statements), 0o600); err != nil {
		return err
	}
	own := []string{"initialize-insecure", "skip-log-bin", "init_file=" + script}
	var said words
	cmd := p.command(ctx, data, defaultSettings(), settings, closedSettings(), own)
	cmd.Stderr = &said
	ended := make(chan error, 1)
	_ = child.Start(cmd, nil, func(why error) { ended <- why }) // That is told of a failed start too.
	if err := <-ended; err != nil {
		return said.explain(err)
	}
	return os.Remove(script)
}
