package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// ErrNotInstalled means that PostgreSQL's server programs were not found.
var ErrNotInstalled = errors.New("PostgreSQL was not found on PATH or through pg_config: " +
	"install version 15 or later, or name its programs with --bin-dir")

// versionedDir matches a directory such as /usr/lib/postgresql/15/bin or /usr/pgsql-15/bin, beside which packages put other versions.
var versionedDir = regexp.MustCompile(`^(.*\D)\d+(/bin)$`)

// besides returns where a package would put a version, given another's directory.
func besides(dir string, version int) string {
	return versionedDir.ReplaceAllString(dir, "${1}"+strconv.Itoa(version)+"${2}")
}

// FindPrograms returns the directory of the programs with which a new cluster is made.
func FindPrograms() (string, error) {
	if dirs := withServer(onPath()); len(dirs) > 0 { // which spares a run of pg_config
		return dirs[0], nil
	}
	if dirs := installed(); len(dirs) > 0 {
		return dirs[0], nil
	}
	return "", ErrNotInstalled
}

// installed lists the directories that have a server: those on PATH, pg_config's, and then other versions beside those, newest first.
// pg_config names the newest version that has any package, which may be only a client.
func installed() []string {
	dirs := onPath()
	if out, err := exec.Command("pg_config", "--bindir").Output(); err == nil {
		dirs = append(dirs, strings.TrimSpace(string(out)))
	}
	for _, dir := range slices.Clone(dirs) {
		for version := newestVersion; version >= oldestVersion; version-- {
			dirs = append(dirs, besides(dir, version))
		}
	}
	return withServer(dirs)
}

func onPath() (dirs []string) {
	for _, dir := range filepath.SplitList(os.Getenv("PATH")) {
		if path, err := filepath.EvalSymlinks(filepath.Join(dir, "postgres")); err == nil && filepath.IsAbs(dir) {
			dirs = append(dirs, filepath.Dir(path))
		}
	}
	return dirs
}

// withServer keeps each directory that has one, once.
func withServer(dirs []string) []string {
	seen := map[string]bool{}
	return slices.DeleteFunc(dirs, func(dir string) bool {
		_, missing := exec.LookPath(filepath.Join(dir, "postgres"))
		again := seen[dir]
		seen[dir] = true
		return missing != nil || again
	})
}

// programs is the directory from which a home runs PostgreSQL's programs.
type programs struct {
	// named lists those that an operator has chosen, if any. No other may take their place.
	named []string
	mu    sync.Mutex
	dir   string
	// version is their major version, or 0 until they have been asked.
	version int
}

func (p *programs) choices() []string {
	if len(p.named) > 0 {
		return slices.Clone(p.named)
	}
	return installed()
}

func (p *programs) current() (dir string, version int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.dir == "" {
		p.dir = append(p.choices(), "")[0] // with none, each program fails to start
	}
	return p.dir, p.version
}

func (p *programs) use(dir string, version int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dir, p.version = dir, version
}

// BeginWith takes what FindPrograms has returned, so that it need not be called again.
func (l *Launcher) BeginWith(found string) {
	if len(l.programs.named) == 0 {
		l.programs.use(found, 0)
	}
}

// ProgramsVersion returns the major version of the programs that are in use.
func (l *Launcher) ProgramsVersion(ctx context.Context) (int, error) {
	dir, _ := l.programs.current()
	return l.versionIn(ctx, dir)
}

func (d *Dir) versionIn(ctx context.Context, dir string) (version int, err error) {
	cmd := d.commandIn(ctx, dir, "postgres", "--version")
	out, err := capture(&cmd.Stdout, func() error { return run(cmd) })
	if err != nil {
		return 0, err
	}
	_, after, _ := strings.Cut(string(out), "(PostgreSQL) ")
	if _, err := fmt.Sscanf(after, "%d", &version); err != nil {
		return 0, fmt.Errorf("%s/postgres gives its version as %q", dir, out)
	}
	return version, nil
}

// ProgramsOf returns the directory that has the programs of a major version.
func (l *Launcher) ProgramsOf(ctx context.Context, version int) (string, error) {
	has := func(dir string) bool {
		found, err := l.versionIn(ctx, dir)
		return err == nil && found == version
	}
	if dir, _ := l.programs.current(); has(dir) {
		return dir, nil
	}
	choices := l.programs.choices()
	if i := slices.IndexFunc(choices, has); i >= 0 {
		return choices[i], nil
	}
	return "", fmt.Errorf("PostgreSQL %d is not among the programs in %s: install its server, and if need be add its directory "+
		"to the host's PATH, or to --bin-dir after a colon", version, strings.Join(choices, " and "))
}

// UseVersion turns to the programs of a major version, or says that there are none. Sound data would look damaged to any others.
func (l *Launcher) UseVersion(ctx context.Context, version int) error {
	if dir, err := l.ProgramsOf(ctx, version); err == nil {
		l.programs.use(dir, version)
		return nil
	}
	dir, _ := l.programs.current()
	has, err := l.versionIn(ctx, dir)
	return cmp.Or(err, fmt.Errorf("database files are incompatible with server: the data is of PostgreSQL %d, and the programs in %s are of %d: "+
		"install that version's server, or name its programs with --bin-dir", version, dir, has))
}

// suit turns to the programs that made data, if they are installed, and returns their directory. If not, Diagnose says so once a program
// has failed. A replica that missed an upgrade works on data of two versions at once, so a caller runs what is returned.
func (l *Launcher) suit(ctx context.Context, data string) string {
	dir, inUse := l.programs.current()
	switch made := l.Version(data); {
	case made == inUse || made == 0 || len(l.programs.named) == 1:
	case versionedDir.MatchString(dir) && dir == besides(dir, made):
		l.programs.use(dir, made) // to ask the server's program would add a tenth to a start
	default:
		if found, err := l.ProgramsOf(ctx, made); err == nil {
			l.programs.use(found, made)
			return found
		}
	}
	return dir
}
