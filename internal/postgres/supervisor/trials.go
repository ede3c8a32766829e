package supervisor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/internal/postgres/server"
)

// maxFailedTries is how many logins in a row must fail, or looks find a process frozen, before that is reported.
const maxFailedTries = 3

// Trials are what the trial logins have shown.
type Trials struct {
	// Refusal is why new sessions fail, for a cause that another member would not have.
	Refusal error
	// Barred is why a primary's clients get no session in the usual database, for a cause of its users' making. No repair would cure
	// that. ShutOut says that they get none in any other database either.
	Barred  error
	ShutOut bool
	// Frozen is the title of one of the server's own processes that does not run.
	Frozen string
}

// trial is what TryLogins carries from one login to the next.
type trial struct {
	Options
	// Each counts the logins in a row that have gone wrong in that way.
	failures, blocks, freezes int
	found                     Trials
	clients                   clientLogins
}

// clientLogins decides when what has become of clients' logins calls for a trial.
type clientLogins struct {
	// These are the connector's counts at the last round.
	unadmitted, admitted int64
	// putOff counts the rounds since one in which some got in and some did not, with no trial since.
	putOff int
}

// castDoubt takes the counts. In a storm some login is always under way, and a trial in each round would add half as many again.
// So while others get in, the trial is put off for a few rounds.
func (c *clientLogins) castDoubt(unadmitted, admitted int64) bool {
	const mostPutOff = 4
	doubt, gotIn := unadmitted > c.unadmitted || c.putOff > 0, admitted > c.admitted
	if c.unadmitted, c.admitted = unadmitted, admitted; doubt && gotIn && c.putOff < mostPutOff {
		c.putOff++
		return false
	}
	c.putOff = 0
	return doubt
}

// TryLogins runs until ctx ends.
func (w *Watcher) TryLogins(ctx context.Context) {
	select {
	case <-w.answered:
	case <-ctx.Done():
		return
	}
	t := &trial{Options: w.opts}
	const doubts = server.SettingsChanged | server.CatalogChanged | server.LoginsInDoubt
	rounds := w.opts.Lull.Rounds(server.LoginTrialLoop, doubts)
	for pause := tryEvery; rounds.Beat(ctx, pause); {
		was := t.found
		t.lookForFrozen()
		doubted := t.clientsCastDoubt(ctx) || rounds.Heard(doubts) || t.failures+t.blocks > 0 || was.Barred != nil
		if doubted {
			t.try(ctx)
		}
		if doubted || t.found.Frozen != was.Frozen {
			w.opts.Replica.Tried(t.found)
		}
		if pause = tryEvery; t.failures > 0 {
			pause = pingEvery
		}
	}
}

func (t *trial) lookForFrozen() {
	if t.found.Frozen = t.Process.CallRoll(); !persists(&t.freezes, t.found.Frozen != "") {
		t.found.Frozen = ""
	}
}

const (
	lingeringQuery = `select exists (select from pg_stat_get_activity(null) where xact_start < now() - interval '100 ms')`
	// exclusiveQuery says whether anyone has or wants a lock on a catalog or a database that would hold a login up.
	exclusiveQuery = `select exists (select from pg_lock_status() where mode = 'AccessExclusiveLock' and (relation < 16384 or classid = 1262))`
)

// clientsCastDoubt reports whether a client has not got in, or has a transaction that may keep the next one out. It also makes way for
// a transaction that waits for the guard's session to end.
func (t *trial) clientsCastDoubt(ctx context.Context) bool {
	doubt := t.clients.castDoubt(t.Connector.Unadmitted(), t.Connector.Admitted())
	may := func(query string) bool {
		row, err := t.Session.Routine(ctx, query)
		return err != nil || row[0] == "t"
	}
	if t.Process.HasClients() && t.Replica.Snapshot().Leading && may(lingeringQuery) {
		if MakeWay(ctx, t.Session); may(exclusiveQuery) {
			return true
		}
	}
	return doubt
}

// persists counts one more try in a row, or starts again, and reports whether that is enough.
func persists(tries *int, failed bool) bool {
	if *tries++; !failed {
		*tries = 0
	}
	return *tries >= maxFailedTries
}

// TryLogin says why a new client would get no session. It takes no notice of what the server's users have done, which another member would meet too.
func TryLogin(ctx context.Context, connector *server.Connector, process *server.Process) error {
	if err := logIn(ctx, connector, process); !usersDoing(err) {
		return err
	}
	return nil
}

func usersDoing(err error) bool {
	return server.Blocked(err) || server.Full(err) || server.LockedOut(err) != nil
}

func logIn(ctx context.Context, connector *server.Connector, process *server.Process) error {
	limited, cancel := process.WithTimeout(ctx, 2*ProbeTimeout)
	defer cancel()
	conn, err := connector.Login(limited, server.Local+" application_name=cellmend")
	switch {
	case err == nil:
		_ = conn.Close(limited) // it has shown what it had to
		return nil
	case ctx.Err() != nil:
		return nil // it has shown nothing
	case limited.Err() == nil:
		return server.OwnWords(err)
	case process.GuardWaitsForLock():
		return server.ErrBlocked
	}
	return errors.New("the server does not answer them")
}

func (t *trial) try(ctx context.Context) {
	found := Trials{Frozen: t.found.Frozen}
	// A login may wait behind a drop of its database, which itself waits for the lasting session.
	defer time.AfterFunc(pingEvery, func() { MakeWay(ctx, t.Session) }).Stop()
	err := logIn(ctx, t.Connector, t.Process)
	if persists(&t.failures, err != nil && !usersDoing(err)) {
		found.Refusal = fmt.Errorf("new sessions fail: %w", err)
	}
	switch blocked := persists(&t.blocks, server.Blocked(err)); {
	case !t.Replica.Snapshot().Leading:
	case blocked:
		found.ShutOut, found.Barred = t.explainLock(ctx)
	case err == nil:
		found.ShutOut, found.Barred = t.tryLibraries(ctx)
	}
	t.found = found
}

// blockersQuery gives the processes that others wait for at a lock on a catalog or a database, and whether all databases share
// one of those catalogs. It calls only functions, since any catalog may be the one.
const blockersQuery = server.Briefly + `select string_agg(distinct blocker::text, ', '), bool_or(locktype = 'relation' and database = 0)
	from pg_lock_status() lock, unnest(pg_blocking_pids(lock.pid)) blocker where not granted and (relation < 16384 or classid = 1262)`

// explainLock says who holds the lock for which logins keep waiting, and reports whether the lock leaves the clients no database.
func (t *trial) explainLock(ctx context.Context) (shutOut bool, why error) {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	const waits = "new sessions wait for a lock on a catalog"
	row, err := t.Session.Row(ctx, blockersQuery)
	if err != nil || row[0] == "" {
		return errors.Is(err, server.ErrBlocked), errors.New(waits + ": end the transaction that holds it")
	}
	why = fmt.Errorf("%s: end the transaction of the process %s, as with pg_terminate_backend", waits, row[0])
	if row[1] == "t" {
		return true, why
	}
	others, err := t.otherDatabases(ctx)
	return err == nil && len(others) == 0, why
}

// tryLibraries logs in with the libraries that a client's session loads. It reports whether a failure leaves the clients no database.
func (t *trial) tryLibraries(ctx context.Context) (shutOut bool, why error) {
	ctx, cancel := t.Process.WithTimeout(ctx, 2*ProbeTimeout)
	defer cancel()
	if err := t.Connector.TryWithLibraries(ctx, server.UsualDatabase); err != nil {
		return t.rolesAreAlike(ctx) && t.othersAreShut(ctx), fmt.Errorf("a library that each session is to load can't be: %w", err)
	}
	return false, nil
}

// rolesAreAlike reports whether no role has libraries of its own, so that the guard's login stands for everybody's.
func (t *trial) rolesAreAlike(ctx context.Context) bool {
	row, err := t.Session.Row(ctx, server.Briefly+`select not exists (select from pg_db_role_setting, unnest(setconfig) setting
		where setrole <> 0 and setting ~ '^(session|local)_preload_libraries=')`)
	return err == nil && row[0] == "t"
}

// othersAreShut reports whether a library keeps clients out of the users' other databases too, of which it tries the first few.
func (t *trial) othersAreShut(ctx context.Context) bool {
	const few = 8
	others, err := t.otherDatabases(ctx)
	admits := func(d server.Database) bool { return t.Connector.TryWithLibraries(ctx, d.Name) == nil }
	return err == nil && !slices.ContainsFunc(others[:min(len(others), few)], admits)
}

// otherDatabases lists the users' own that allow connections.
func (t *trial) otherDatabases(ctx context.Context) ([]server.Database, error) {
	databases, err := t.Session.Databases(ctx)
	return slices.DeleteFunc(databases, func(d server.Database) bool {
		return !d.Open || d.Name == server.UsualDatabase || d.Name == "template1"
	}), err
}
