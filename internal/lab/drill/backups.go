package drill

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

// lendRepository points each group that declares backups at a new folder, in place of whatever repository it names.
// The folder is outside the lab, which a server that root has started may be unable to enter.
func (r *run) lendRepository() (remove func() error, err error) {
	var dir string
	for _, group := range r.Topology.Groups {
		if group.Postgres == nil || group.Postgres.Backup == nil {
			continue
		}
		if r.Prepared != "" {
			return nil, errors.New("a drill with backups runs on one machine, since their repository is a folder")
		}
		if dir == "" {
			if dir, err = os.MkdirTemp("", "cellmend-backups-"); err != nil {
				return nil, err
			}
		}
		plan := group.Postgres.Backup
		plan.Repository, plan.Credentials = map[string]string{"path": filepath.Join(dir, string(group.Name))}, ""
	}
	if dir != "" && os.Geteuid() == 0 {
		err = os.Chmod(dir, 0o777|os.ModeSticky)
	}
	return func() error { return os.RemoveAll(dir) }, err
}

// momentMark stands in a command for the time of day at a moment of the timeline, as in {at 10s}.
var momentMark = regexp.MustCompile(`\{at ([\w.]+)\}`)

func (r *run) expandMoments(arg string) string {
	return momentMark.ReplaceAllStringFunc(arg, func(mark string) string {
		since, err := time.ParseDuration(momentMark.FindStringSubmatch(mark)[1])
		if err != nil {
			return mark // the command says what it can't read
		}
		return r.start.Add(since).UTC().Format(time.RFC3339Nano)
	})
}
