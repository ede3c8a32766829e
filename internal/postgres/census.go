package postgres

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

const (
	// maxSuspects bounds the removals that are kept for a database that can't be asked about them.
	maxSuspects = 100_000
	// lossesFile holds the losses. It is beside the data, so that a whole copy takes its place too.
	lossesFile = current + "/losses"
)

// databasesQuery lists those that should have a directory. A limit of -2 marks one that is being dropped.
const databasesQuery = server.Briefly + `select string_agg(concat_ws(':', oid, encode(textsend(datname), 'hex'), datallowconn), ' ' order by oid)
	from pg_database where datconnlimit <> -2 and dattablespace = 1663`

// missingQuery names a table or index whose file is missing, if the first argument is true, or is
// among the file numbers that follow: those removed from this database's directory, and from global/.
const missingQuery = server.Briefly + `select concat(pg_relation_filepath(oid), ', which holds ', oid::regclass, ' in the database ', current_database())
	from (select oid, relpersistence from pg_class where %t and relpersistence = 'p' and (pg_stat_file(pg_relation_filepath(oid), true)).size is null
			and pg_relation_filepath(oid) is not null
		union all select oid, relpersistence from pg_class where oid = any (
			array(select pg_filenode_relation(0, f)::oid from unnest('{%s}'::oid[]) f) || array(select pg_filenode_relation(1664, f)::oid from unnest('{%s}'::oid[]) f))
	) c where relpersistence = 'p' order by oid limit 1`

// losses is what a census found missing. It is stored, since replay would hide a loss by making the file anew.
type losses struct {
	Why string `json:"why"`
	// Removed has, by database, the file numbers whose removal is not known to be the server's own doing.
	Removed map[uint32][]uint32 `json:"removed"`
}

type database struct {
	oid  uint32
	name string
	open bool
}

func parseDatabases(list string) (found []database) {
	for entry := range strings.FieldsSeq(list) {
		field := strings.Split(entry, ":")
		oid, _ := strconv.ParseUint(field[0], 10, 32) // all three are as the query wrote them
		name, _ := hex.DecodeString(field[1])
		found = append(found, database{uint32(oid), string(name), field[2] == "t"})
	}
	return found
}

func (d database) mapFile() string { return fmt.Sprintf("base/%d/pg_filenode.map", d.oid) }

// search returns server.ErrDamaged if the database lacks a file, and any other error if that can't be told.
func (d database) search(ctx context.Context, login func(context.Context, string) (*pgconn.PgConn, error), conninfo string, whole bool, removed map[uint32][]uint32) error {
	limited, cancel := context.WithTimeout(ctx, 2*probeTimeout)
	defer cancel()
	conn, err := login(limited, conninfo+server.InDatabase(d.name))
	var row []string
	if err == nil {
		defer conn.Close(ctx)
		list := func(files []uint32) string {
			return strings.ReplaceAll(strings.Trim(fmt.Sprint(files), "[]"), " ", ",")
		}
		row, err = server.Row(ctx, conn, fmt.Sprintf(missingQuery, whole, list(removed[d.oid]), list(removed[server.SharedDatabase])))
	}
	switch {
	case server.BlamesData(err):
		return fmt.Errorf("%w: in the database %s: %w", server.ErrDamaged, d.name, ownWords(err))
	case len(row) > 0:
		return fmt.Errorf("%w: it has lost the file %s", server.ErrDamaged, row[0])
	}
	return err
}

// census compares the files of one run of a server with its catalog. A server opens a file only when a client needs it.
type census struct {
	e        *Engine
	removals *server.Removals
	losses
	// counted is when each database was last searched whole, and every how often that is.
	counted map[uint32]time.Time
	every   time.Duration
}

// newCensus must come before the server starts.
func (e *Engine) newCensus() *census {
	c := &census{e: e, losses: losses{Removed: map[uint32][]uint32{}}, counted: map[uint32]time.Time{}, every: fullCensusEvery}
	if content, err := e.home.ReadFile(lossesFile); err == nil {
		_ = unseal(lossesFile, content, &c.losses) // what is still missing is found again
	}
	var err error
	if c.removals, err = e.home.WatchRemovals(currentData); err != nil {
		e.opts.Log.Warn("a table's file that is removed may go unnoticed, since the data directory can't be watched", "error", err)
		c.every = blindCensusEvery
	}
	c.publish(nil)
	return c
}

func (c *census) close() {
	if c.removals != nil {
		c.removals.Close()
	}
}

func (c *census) publish(locked error) {
	c.e.announce(func() {
		h := &c.e.health
		if h.damage, h.locked = nil, locked; c.Why != "" {
			h.damage = errors.New(c.Why)
		}
	})
}

// keep runs until ctx ends. A loss counts once two looks in a row find it, since one can fall within a DROP.
func (c *census) keep(ctx context.Context) {
	var doubted bool
	var vetted time.Time
	for sched.Rest(ctx, censusEvery) {
		var locked error
		why, err := c.Why, c.take(ctx)
		damaged := errors.Is(err, server.ErrDamaged)
		switch {
		case damaged && doubted:
			why = err.Error()
		case errors.Is(err, fs.ErrPermission):
			locked = err
		case err == nil:
			why = ""
		}
		doubted = damaged
		if err := c.record(why); err != nil {
			c.e.opts.Log.Warn("what the server has lost can't be recorded", "error", err)
		}
		if c.publish(locked); why != "" && time.Since(vetted) > maxRebuildRetry && c.e.offerReplacement(ctx) {
			vetted = time.Now()
		}
	}
}

func (c *census) record(why string) error {
	if why == c.Why {
		return nil
	}
	if c.Why = why; why == "" {
		return c.e.home.RemoveAll(lossesFile)
	}
	c.e.opts.Log.Error("the server has lost files", "error", why)
	return c.e.home.Put(lossesFile, seal(c.losses))
}

// take returns nil only if it has looked at all that was due, and found nothing wrong.
func (c *census) take(ctx context.Context) error {
	e := c.e
	if c.removals != nil && !c.removals.Take(c.Removed) {
		c.every = blindCensusEvery
	}
	maps.DeleteFunc(c.Removed, func(_ uint32, files []uint32) bool { return len(files) > maxSuspects })
	if err := e.home.CheckFiles(currentData); err != nil {
		return err
	}
	limited, cancel := context.WithTimeout(ctx, 2*probeTimeout)
	defer cancel()
	row, err := e.session.Row(limited, databasesQuery)
	if server.BlamesData(err) {
		return fmt.Errorf("%w: %w", server.ErrDamaged, ownWords(err))
	} else if err != nil {
		return err
	}
	var untold error
	unsettled := map[uint32][]uint32{}
	for _, d := range parseDatabases(row[0]) {
		if err := e.home.CheckFiles(currentData, fmt.Sprint("base/", d.oid), d.mapFile()); err != nil {
			return err
		}
		whole := time.Since(c.counted[d.oid]) > c.every
		if !d.open || !whole && len(c.Removed[d.oid])+len(c.Removed[server.SharedDatabase]) == 0 {
			continue
		}
		switch err := d.search(ctx, e.home.Login, server.Local+" application_name=cellmend", whole, c.Removed); {
		case errors.Is(err, server.ErrDamaged):
			return err
		case err != nil:
			untold, unsettled[d.oid] = err, slices.Clone(c.Removed[d.oid])
		default:
			if delete(c.Removed, server.SharedDatabase); whole {
				c.counted[d.oid] = time.Now()
			}
		}
	}
	unsettled[server.SharedDatabase] = c.Removed[server.SharedDatabase]
	c.Removed = unsettled
	return untold
}

// vet returns an error unless the server at the far end of a tunnel has all its files. A copy
// from one that does not could lose a table that only this replica still has.
func (e *Engine) vet(ctx context.Context, conninfo string, conn *pgconn.PgConn) error {
	row, err := server.Row(ctx, conn, databasesQuery)
	if err != nil {
		return err
	}
	for _, d := range parseDatabases(row[0]) {
		_, err := server.Row(ctx, conn, fmt.Sprintf("select pg_stat_file('%s')", d.mapFile()))
		if err == nil && d.open {
			err = d.search(ctx, e.home.Connect, conninfo, true, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
