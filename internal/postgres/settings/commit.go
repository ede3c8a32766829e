package settings

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

const (
	applyCommit = "remote_apply"
	// loginPatience is the server's usual authentication_timeout.
	loginPatience = time.Minute
	// lockRetry is how long a login rests before it asks a locked catalog again.
	lockRetry = 100 * time.Millisecond
)

// defaultsQuery gives the synchronous_commit that a role has in a database, if one is set for either,
// and whether any default is remote_apply. A role's setting outranks a database's.
// It takes their names in hex, so that no client's text becomes SQL, and as bytes, since each may be in any database's encoding.
const defaultsQuery = server.Briefly + `with defaults as (select s, setrole, setdatabase
		from pg_db_role_setting left join pg_authid r on r.oid = setrole left join pg_database d on d.oid = setdatabase, unnest(setconfig) s
		where (setrole = 0 or textsend(rolname) = '\x%[1]x')
			and (setdatabase = 0 or textsend(datname) = '\x%[2]x'))
	select (select lower(split_part(s, '=', 2)) from defaults where s ~* '^synchronous_commit=' order by setrole = 0, setdatabase = 0 limit 1),
		exists (select from pg_db_role_setting, unnest(setconfig) s where lower(s) = 'synchronous_commit=` + applyCommit + `')`

// loadedQuery says when the server last read its files.
const loadedQuery = "select extract(epoch from pg_conf_load_time())"

// filedQuery gives the synchronous_commit of the configuration files. It is too slow for every login.
// It takes the answer to loadedQuery, so that its own answer from before that time can't serve.
const filedQuery = `select (select lower(setting) from pg_show_all_file_settings()
	where lower(name) = 'synchronous_commit' order by seqno desc limit 1), %s`

// LoginAsker runs a query on behalf of a client that is logging in.
type LoginAsker interface {
	AskForLogin(ctx context.Context, query string) ([]string, error)
	// AskOfServer is for what can change with no commit.
	AskOfServer(ctx context.Context, query string) ([]string, error)
}

// CommitDefaults finds the sessions for which the operator has set synchronous_commit to remote_apply.
// The server's own value of that setting is fixed, so the port must give it to each of them.
type CommitDefaults struct {
	asker LoginAsker

	// mu guards the rest, and is never held across a query.
	mu sync.Mutex
	// filed is the value in the files, as of the server's reading of them at loaded.
	filed, loaded string
	// someApply says that some session would have had remote_apply, as of the last answer.
	someApply bool
}

// NewCommitDefaults returns one that knows nothing yet.
func NewCommitDefaults(asker LoginAsker) *CommitDefaults { return &CommitDefaults{asker: asker} }

// Wait is what the defaults of a session ask of its commits.
type Wait int

const (
	// InServer is for a role or a database whose own default is on, and for any session whose defaults are not known.
	InServer Wait = iota
	// Anywhere leaves it to CommitWaitSetting where they wait for their write quorum.
	Anywhere
	// ForApply has them wait until standbys have applied them.
	ForApply
)

// WaitsForApply reports whether a new session's Wait is ForApply.
func (c *CommitDefaults) WaitsForApply(ctx context.Context, user, database string) (bool, error) {
	wait, err := c.Wait(ctx, user, database)
	return wait == ForApply, err
}

// Wait returns that of a new session.
func (c *CommitDefaults) Wait(ctx context.Context, user, database string) (Wait, error) {
	row, err := c.askUnlocked(ctx, fmt.Sprintf(defaultsQuery, user, database))
	if server.Blocked(err) {
		return InServer, errors.New("a catalog of roles or their settings is locked")
	}
	if err == nil {
		err = c.readFiles(ctx)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// After an error the guard's role may be what is wrong, and only a client can put that right.
	known := err == nil
	if known {
		c.someApply = row[1] == "t" || c.filed == applyCommit
	}
	switch {
	case !known && c.someApply, known && cmp.Or(row[0], c.filed) == applyCommit:
		return ForApply, nil
	case !known, slices.Contains([]string{"on", "true", "yes", "1", "remote_write"}, row[0]):
		return InServer, nil
	}
	return Anywhere, nil
}

// askUnlocked asks until no lock is in the way, as the server's own login would wait.
func (c *CommitDefaults) askUnlocked(ctx context.Context, query string) (row []string, err error) {
	for began := time.Now(); ; {
		row, err = c.asker.AskForLogin(ctx, query)
		if !server.Blocked(err) || time.Since(began) > loginPatience || !sched.Rest(ctx, lockRetry) {
			return row, err
		}
	}
}

// readFiles brings filed up to date. If the server can't read its files, the last answer stands.
func (c *CommitDefaults) readFiles(ctx context.Context) error {
	loaded, err := c.asker.AskOfServer(ctx, loadedQuery)
	if err != nil {
		return err
	}
	c.mu.Lock()
	known := c.loaded == loaded[0]
	c.mu.Unlock()
	if known {
		return nil
	}
	if row, err := c.asker.AskOfServer(ctx, fmt.Sprintf(filedQuery, loaded[0])); err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.filed, c.loaded = row[0], loaded[0]
	}
	return nil
}
