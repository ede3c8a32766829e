package unlogged

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

const (
	// While a primary may have unlogged tables, it looks for them every watchEvery, or rests restPerWork times as long as a look took.
	watchEvery, restPerWork = 2 * time.Second, 10

	// databaseQuery takes an ID. A limit of -2 marks a database that is being dropped.
	databaseQuery = server.Briefly + `select encode(textsend(datname), 'hex'), datallowconn
		from pg_database where oid = %d and datconnlimit <> -2`

	// makingQuery takes the time of the last permit, in microseconds. It says whether a transaction may have made an
	// unlogged relation that no catalog shows yet. Such a transaction is prepared, or was running at that time.
	makingQuery = `select exists (select from pg_locks where locktype = 'relation' and mode = 'AccessExclusiveLock'
		and database = (select oid from pg_database where datname = current_database())
		and (pid is null or pid in (select pid from pg_stat_activity where xact_start <= to_timestamp(%d / 1e6))))`
	// firstQuery names a table if there is one, or else a sequence.
	firstQuery = `select coalesce((select encode(textsend(oid::regclass::text), 'hex') from pg_class
		where relpersistence = 'u' and relkind in ('r', 'S') order by relkind desc, oid limit 1), '')`
)

var errClosed = errors.New("it takes no connections")

// Find describes one of the unlogged relations that the server has, or returns nothing. An empty table counts, since it could be filled.
func (k *Keeper) Find(ctx context.Context) (string, error) {
	var failures error
	// The files alone do not settle it, since a crash leaves those of a table that was never committed.
	for _, id := range k.home.UnloggedDatabases(k.data) {
		// In this order, no commit falls between the two questions.
		database, rows, err := k.ask(ctx, id, fmt.Sprintf(makingQuery, max(k.lastPermit().UnixMicro(), 0)), firstQuery)
		database = strings.ToValidUTF8(database, "?")
		switch {
		case errors.Is(err, errClosed):
			return "the unlogged tables in the closed database " + database, nil
		case err != nil:
			failures = errors.Join(failures, err)
		case database == "":
		case rows[1] != "":
			return fmt.Sprintf("the unlogged %s in the database %s", server.DecodeName(rows[1]), database), nil
		case rows[0] == "t":
			return "the unlogged tables of an open or prepared transaction in the database " + database, nil
		}
	}
	return "", failures
}

// ask runs queries that each give one value, in the database with that ID. It returns no name if there is no such database.
func (k *Keeper) ask(ctx context.Context, id uint32, queries ...string) (database string, values []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	session := k.home.NewSession()
	row, err := session.Row(ctx, fmt.Sprintf(databaseQuery, id))
	if session.Close(); err != nil || row == nil {
		return "", nil, err
	}
	if database = server.DecodeHex(row[0]); row[1] != "t" {
		return database, nil, errClosed
	}
	conn, err := k.home.Login(ctx, server.Local+" application_name=cellmend"+server.InDatabase(database))
	if err != nil {
		return database, nil, err
	}
	defer conn.Close(ctx)
	for _, query := range queries {
		row, err := server.Row(ctx, conn, "set local lock_timeout = 1000; "+query)
		if err != nil {
			return database, nil, err
		}
		values = append(values, row...)
	}
	return database, values, nil
}

// Objection says why a primary must not be moved by plan, or returns nothing.
func (k *Keeper) Objection(ctx context.Context) string {
	if k.givenUp() {
		return ""
	}
	switch found, err := k.Find(ctx); {
	case found != "":
		return "a move would empty " + found + remedy
	case err != nil:
		why := strings.ToValidUTF8(err.Error(), "?")
		return "it can't tell whether a move would empty unlogged tables (" + why + "): try again, or use `cellmend failover`"
	}
	return ""
}

const remedy = ": make such tables logged, drop them, or " + HowToConsent

// Watch keeps Alerts and UsesConsent up to date for as long as the server is a primary, which is until ctx ends.
func (k *Keeper) Watch(ctx context.Context) {
	defer k.report(findings{})
	var last findings
	rounds, used := k.home.Lull.Rounds(server.UnloggedLoop, server.FilesChanged), false
	for ctx.Err() == nil {
		began := time.Now()
		// Once the data has no init fork, it gets one only by a permit.
		if last.at.IsZero() || last.mayHaveFiles(k.lastPermit()) {
			atRisk := last.atRisk
			last = k.look(ctx, last)
			// The checks that report these two may be asleep.
			if k.report(last); last.atRisk != atRisk || k.UsesConsent() != used {
				used = k.UsesConsent()
				k.home.Lull.Stir(server.SettingsChanged)
			}
		}
		sched.Rest(ctx, restPerWork*time.Since(began)-watchEvery)
		rounds.Rest(ctx, watchEvery, !last.mayHaveFiles(k.lastPermit()))
	}
}

// findings are those of one look at a primary.
type findings struct {
	at       time.Time
	hasFiles bool
	// atRisk describes a table that is not given up.
	atRisk string
}

// mayHaveFiles allows for a file's being created a moment after its permit.
func (f findings) mayHaveFiles(permitted time.Time) bool {
	return f.hasFiles || permitted.Add(watchEvery).After(f.at)
}

func (k *Keeper) look(ctx context.Context, last findings) findings {
	now := findings{at: time.Now(), hasFiles: len(k.home.UnloggedDatabases(k.data)) > 0}
	if now.hasFiles && !k.givenUp() {
		var err error
		if now.atRisk, err = k.Find(ctx); err != nil {
			now.atRisk = last.atRisk
		}
	}
	return now
}

func (k *Keeper) report(found findings) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.found = found
}

// UsesConsent reports whether a primary whose unlogged tables are given up may have any.
func (k *Keeper) UsesConsent() bool {
	givenUp := k.givenUp()
	k.mu.Lock()
	defer k.mu.Unlock()
	return givenUp && !k.found.at.IsZero() && k.found.mayHaveFiles(k.permitted)
}

// Alerts has one if a primary has unlogged tables that are not given up.
func (k *Keeper) Alerts() []string {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.found.atRisk == "" {
		return nil
	}
	return []string{"planned moves are refused, and a failover would empty " + k.found.atRisk + remedy}
}
