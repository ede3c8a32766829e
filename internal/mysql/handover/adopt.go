package handover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/server"
	"cellmend/internal/password"
)

// Adoption describes the first data of a shard.
type Adoption struct {
	// From is the data directory of a server that was shut down cleanly, and To the home of a replica that has never had data.
	From string
	To   home.Dir
	// DefaultsFile is the old server's option file, or "" for those that it would look for on this machine.
	DefaultsFile string
	// Password is given to the administrator's account, if the data has none.
	Password password.SHA2
	// LockAccounts locks those that would otherwise stand in the way.
	LockAccounts bool
}

// Adopt copies the data to the replica, and returns the accounts that it has locked there.
func (m Mover) Adopt(ctx context.Context, a Adoption) (locked []string, err error) {
	if err := a.check(); err != nil {
		return nil, err
	}
	had, err := m.options(ctx, a)
	if err != nil {
		return nil, err
	}
	// The server must show what this machine's zone is, so it is given no other.
	given := slices.DeleteFunc(slices.Clone(m.Settings), func(setting string) bool { return server.NameOf(setting) == server.ZoneVariable })
	m.Settings = append(server.Loose(had.kept()), given...)
	if err := a.To.Prepare(); err != nil {
		return nil, err
	}
	if err := os.Mkdir(a.To.Path(home.New), 0o700); err != nil {
		return nil, err
	}
	defer os.RemoveAll(a.To.Path(home.New))
	err = m.make(ctx, a.To.Path(home.New, home.Data), move{
		fill: func(data string) error {
			// Its service may have started it again meanwhile.
			return errors.Join(os.CopyFS(data, plainData{os.DirFS(a.From)}), checkShutDown(a.From))
		},
		change: func(process *server.Process) (err error) {
			locked, err = a.fit(ctx, process, had, m.Progress)
			return err
		},
		env: slices.DeleteFunc(os.Environ(), func(variable string) bool { return !strings.HasPrefix(variable, "TZ") }),
	})
	if err != nil {
		return nil, err
	}
	return locked, rename(a.To.Path(home.New), a.To.Path(home.Adopted))
}

func exists(path ...string) bool {
	_, err := os.Lstat(filepath.Join(path...))
	return !errors.Is(err, os.ErrNotExist)
}

func (a Adoption) check() error {
	if _, err := os.Stat(filepath.Join(a.From, "mysql.ibd")); err != nil {
		return fmt.Errorf("%s is not a data directory of MySQL 8 or 9 that this user can read: %w", a.From, err)
	}
	switch {
	case exists(a.To.Path(home.Current)):
		return errors.New("the replica has data already: adopt into a new shard that is held from its start")
	case exists(a.To.Path(home.Adopted)):
		return fmt.Errorf("the replica has adopted data already: to give that up, delete %s", a.To.Path(home.Adopted))
	}
	return checkShutDown(a.From)
}

// fit refuses data that a shard could not keep, and makes any other ready for one.
func (a Adoption) fit(ctx context.Context, process *server.Process, had options, progress io.Writer) (locked []string, err error) {
	session := process.Session
	obstacles, err := session.Obstacles(ctx)
	if err != nil {
		return nil, err
	}
	lost, err := had.obstacles(ctx, session)
	if err != nil {
		return nil, err
	}
	zone, doubt, err := a.zone(ctx, session, had[server.ZoneVariable])
	if err != nil {
		return nil, err
	}
	if obstacles = append(obstacles, lost...); doubt != "" {
		obstacles = append(obstacles, doubt)
	}
	patterns, err := session.FitGrants(ctx, server.Canonical(had["partial_revokes"].value) == "1")
	if err != nil {
		return nil, err
	}
	if len(patterns) > 0 {
		obstacles = append(obstacles, "a shard takes no pattern for a grant's database, so grant each database once, by its name: "+server.Some(patterns))
	}
	if locked, err = session.UnfitAccounts(ctx); err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(slices.Clone(locked), func(account string) bool { return account == "'root'@'localhost'" })
	if slices.ContainsFunc(others, func(account string) bool { return strings.HasPrefix(account, "'"+server.AdminUser+"'@") }) {
		obstacles = append(obstacles, "the account "+server.AdminUser+" is too strong, or is limited by host or TLS: rename it")
	}
	if len(others) > 0 && !a.LockAccounts {
		obstacles = append(obstacles, "these accounts could go round the guard, or are limited by host or TLS, which the server can't see. "+
			"Change them, or give --lock-accounts: "+server.Some(others))
	}
	if len(obstacles) > 0 {
		return nil, fmt.Errorf("the data can't be adopted as it is:\n  %s", strings.Join(obstacles, "\n  "))
	}
	if err := session.BeginShard(ctx, locked, a.Password); err != nil {
		return nil, err
	}
	fmt.Fprintln(progress, "the shard keeps", strings.Join(append(had.kept(), server.ZoneVariable+"="+zone), " "))
	fmt.Fprintln(progress, "any setting that was only on the old server's command line must be given with --set")
	return locked, process.Keep(ctx, zone, had.kept())
}

// plainData is a server's directory without its binlogs, relay logs and sockets.
type plainData struct{ fs.FS }

// ReadDir implements fs.ReadDirFS.
func (d plainData) ReadDir(dir string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(d.FS, dir)
	var logs []string
	for _, entry := range entries {
		if entry.Type() == fs.ModeSymlink {
			return nil, fmt.Errorf("%s is a link, which a follower could not have: put the files in its place", path.Join(dir, entry.Name()))
		}
		if name, found := strings.CutSuffix(entry.Name(), ".index"); found && dir == "." {
			logs = append(logs, name)
		}
	}
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
		ending := path.Ext(entry.Name())
		numbered := ending == ".index" || strings.TrimRight(ending, "0123456789") == "."
		return entry.Type() == fs.ModeSocket || numbered && slices.Contains(logs, strings.TrimSuffix(entry.Name(), ending))
	}), err
}
