package adopt

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"cellmend/internal/archivecmd"
	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/survey"
)

// A shard takes the timeline numbers that follow its old primary's. If the archive has such a timeline already,
// as after a trial restore that archived, a later restore would follow that one instead of the shard's.

const (
	// askedTimelines is how many of those numbers are asked for, in an archive that can't be listed.
	askedTimelines = 8
	fetchTimeout   = time.Minute
)

// checkTimelines refuses a primary whose archive has a timeline after its own.
func (a *Adoption) checkTimelines(ctx context.Context, s *survey.Server, settings []string) error {
	method := s.Archiving(settings)
	// A declared repository gets its stanza from the shard's first primary. Until then every fetch from it fails.
	if plan, _ := backupplan.In(settings); plan != nil { // the replica refuses a malformed one
		method.Absent = 0
	}
	var later string
	var err error
	switch fetch := cmp.Or(method.Fetch, s.Settings["restore_command"]); {
	case s.Standby || method.Kind == archivecmd.Idle:
	case method.Folder != "":
		// A network mount may let only the server's user in.
		if later, err = laterInFolder(method.Folder, s.Timeline); errors.Is(err, fs.ErrPermission) {
			later, err = a.laterByFetching(ctx, "cd "+method.Folder+" || exit 2; test -e %f", 1, s.Timeline)
		}
	case fetch != "":
		later, err = a.laterByFetching(ctx, fetch, method.Absent, s.Timeline)
	}
	if err != nil {
		return fmt.Errorf("its WAL archive can't be searched for later timelines: %w", err)
	}
	if later != "" {
		return fmt.Errorf("its WAL archive has %s, of a timeline after its own, and the shard needs those numbers: "+
			"move every file of a timeline after %08X out of the archive, or begin a new archive", later, s.Timeline)
	}
	return nil
}

// archivedName matches a segment or a history file, with whatever ending an archive gives it. Its group is the timeline.
var archivedName = regexp.MustCompile(`^([0-9A-F]{8})(?:[0-9A-F]{16}|\.history)`)

func laterInFolder(folder string, timeline uint32) (string, error) {
	files, err := os.ReadDir(folder)
	for _, file := range slices.Backward(files) {
		if parts := archivedName.FindStringSubmatch(file.Name()); parts != nil {
			if number, _ := strconv.ParseUint(parts[1], 16, 32); uint32(number) > timeline { // the pattern has checked it
				return file.Name(), nil
			}
		}
	}
	return "", err
}

// laterByFetching runs a restore_command as the server would. If absent is not 0, any other status is a failure.
func (a *Adoption) laterByFetching(ctx context.Context, fetch string, absent int, timeline uint32) (string, error) {
	pidFile, _ := a.pidFile()
	data, err := os.Stat(a.PGData)
	if err != nil || pidFile == nil {
		return "", errors.Join(errors.New("the server has stopped"), err)
	}
	environment, err := os.ReadFile("/proc/" + pidFile[0] + "/environ")
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp("", "cellmend-adopt-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	var asOwner syscall.SysProcAttr
	if owner := data.Sys().(*syscall.Stat_t); int(owner.Uid) != os.Geteuid() {
		asOwner.Credential = &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}
		if err := os.Chown(dir, int(owner.Uid), int(owner.Gid)); err != nil {
			return "", err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	for next := range uint32(askedTimelines) {
		name := stream.HistoryName(timeline + 1 + next)
		cmd := exec.CommandContext(ctx, "/bin/sh", "-c", strings.NewReplacer("%%", "%", "%f", name, "%p", filepath.Join(dir, name)).Replace(fetch))
		cmd.Dir, cmd.SysProcAttr, cmd.WaitDelay = a.PGData, &asOwner, time.Second
		cmd.Env = slices.DeleteFunc(strings.Split(string(environment), "\x00"), func(entry string) bool { return !strings.Contains(entry, "=") })
		said, err := cmd.CombinedOutput()
		// PostgreSQL takes a signal, or a command that the shell can't run, for a failure too.
		switch status := cmd.ProcessState.ExitCode(); {
		case status == 0:
			return name, nil
		case status < 0 || status > 125 || absent != 0 && status != absent:
			// The replica would put the error in its reports, and what the command said may hold a key.
			fmt.Fprintf(a.Progress, "%s\n", bytes.TrimSpace(said))
			return "", fmt.Errorf("fetching %s: %w", name, err)
		}
	}
	return "", nil
}
