package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// createsRelation is among the flags of each call by which the server creates a relation's file, or copies one for a new database.
const createsRelation = unix.O_RDWR | unix.O_CREAT | unix.O_EXCL

var (
	initForkPath = regexp.MustCompile(`^(?:base|` + spacesDir + `/[0-9]+/\w+)/([0-9]+)/[0-9]+` + initFork + `\x00`)
	replayTitle  = regexp.MustCompile(`^postgres: (?:.*: )?startup\b`)
)

// InitFork is the file of a new unlogged relation, which one of the server's processes is about to create.
type InitFork struct {
	Process, Database uint32
	// Title is the process's. A backend's ends with the kind of statement that it runs.
	Title string
}

// InitForkPermit decides whether a process may create an init fork. The process waits meanwhile.
type InitForkPermit func(context.Context, InitFork) bool

// answerCreation lets a process create a file, unless that is an init fork for which it has no permit.
func (g *syscallGate) answerCreation(ctx context.Context, n notification) {
	fork, is, err := n.initFork()
	// A shortage of descriptors must neither let one through, nor fail the replay of WAL.
	for err != nil && exists(n.pid) && sched.Rest(ctx, 10*time.Millisecond) {
		fork, is, err = n.initFork()
	}
	if err == nil && (!is || g.permits != nil && g.permits(ctx, fork)) {
		g.answer(n, true)
	} else {
		g.fail(n, unix.EOPNOTSUPP)
	}
}

func isReplayer(title string) bool {
	return replayTitle.MatchString(title) && !strings.Contains(title, "[local]")
}

// replays spares the startup process a look at its title for each of thousands of files. It is only for the goroutine that serves.
func (g *syscallGate) replays(pid uint32) bool {
	if g.replayer.pid == 0 {
		if title, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); isReplayer(string(title)) { // answerCreation reads it again
			g.replayer.remember(pid)
		}
	}
	return g.replayer.is(pid)
}

// initFork reports whether a call would create one. It passes over the commands that the server runs,
// and the process that replays WAL, since a standby must have whatever its primary had.
func (n notification) initFork() (fork InitFork, is bool, err error) {
	line, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.pid))
	title := string(line)
	if err != nil || isReplayer(title) || !strings.HasPrefix(title, "postgres: ") {
		return fork, false, err
	}
	path := make([]byte, 80)
	// The read is cut short if the path is at the end of a mapping.
	if err := readBackend(int(n.pid), int64(n.args[1]), path); err != nil && path[0] == 0 {
		return fork, false, err
	}
	match := initForkPath.FindSubmatch(path)
	if match == nil {
		return fork, false, nil
	}
	database, _ := strconv.ParseUint(string(match[1]), 10, 32) // the server wrote it
	return InitFork{Process: n.pid, Database: uint32(database), Title: title}, true, nil
}

// initForks lists those in data, by their names within it.
func (d *Dir) initForks(data string) []string { return d.initForksIn(data, fileDirs(d.Path(data))) }

func (d *Dir) initForksIn(data string, dirs []string) (files []string) {
	for _, dir := range dirs {
		opened, err := os.OpenFile(filepath.Join(d.Path(data), dir), os.O_RDONLY|unix.O_DIRECTORY, 0)
		if err != nil {
			continue // it may have gone
		}
		names, _ := opened.Readdirnames(0) // as above
		_ = opened.Close()                 // it was only read
		for _, name := range names {
			if strings.HasSuffix(name, initFork) {
				files = append(files, dir+"/"+name)
			}
		}
	}
	slices.Sort(files)
	return files
}

// UnloggedDatabases returns the IDs of the databases in data that have an init fork.
func (d *Dir) UnloggedDatabases(data string) (ids []uint32) {
	for _, file := range d.initForks(data) {
		if id, err := strconv.ParseUint(filepath.Base(filepath.Dir(file)), 10, 32); err == nil {
			ids = append(ids, uint32(id))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// BlankUnlogged names the unlogged relations of a database whose file is one page of zeros, though their init fork has a page.
// It is for a server that has just ended recovery, and so copied each init fork over its relation.
func (d *Dir) BlankUnlogged(data string, database uint32) (files []string) {
	blank := make([]byte, PageSize)
	dirs := slices.DeleteFunc(fileDirs(d.Path(data)), func(dir string) bool { return ParseOID(filepath.Base(dir)) != database })
	for _, fork := range d.initForksIn(data, dirs) {
		file := filepath.Join(data, strings.TrimSuffix(fork, initFork))
		if info, err := d.Stat(file + initFork); err != nil || info.Size() != PageSize {
			continue
		}
		if page, _ := d.ReadFile(file); bytes.Equal(page, blank) { // the server reports a file that can't be read
			files = append(files, file)
		}
	}
	return files
}

// ResetUnlogged copies a relation's init fork over its file in place, since the server may have that open.
func (d *Dir) ResetUnlogged(file string) error {
	page, err := d.ReadFile(file + initFork)
	if err != nil {
		return err
	}
	relation, err := d.OpenFile(file, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = relation.Write(page)
	return errors.Join(err, relation.Sync(), relation.Close())
}
