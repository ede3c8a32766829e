package postgres

import (
	"cmp"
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
	"cellmend/internal/postgres/wal"
)

// maxRemoved bounds the removals that are kept while no database can be asked about them.
const maxRemoved = 100_000

// databasesQuery lists those that should have a directory. A limit of -2 marks one that is being dropped.
const databasesQuery = server.Briefly + `select string_agg(concat_ws(':', oid, encode(textsend(datname), 'hex'), datallowconn, dattablespace = 1663), ' ' order by oid)
	from pg_database where datconnlimit <> -2`

// reachedQuery gives the ID of a session's database.
const reachedQuery = server.Briefly + `select oid from pg_database where datname = current_database()`

// missingQuery lists the files that are not there, of the relations in its snapshot. Some may have been dropped or rewritten since.
const missingQuery = server.Briefly + `select string_agg(path, ' ') from (select pg_relation_filepath(oid) path from pg_class where relpersistence = 'p' offset 0) c
	where path is not null and (pg_stat_file(path, true)).size is null`

// holdersQuery takes tablespaces and file numbers, and gives the place in that list and the name of each relation that has one now.
// An index that is not ready is one that is being built, or whose build was cut short.
const holdersQuery = server.Briefly + `select string_agg(place || ':' || encode(textsend(c.oid::regclass::text), 'hex'), ' ')
	from unnest('{%s}'::oid[], '{%s}'::oid[]) with ordinality f (space, number, place), pg_filenode_relation(space, number) holder join pg_class c on c.oid = holder
	where relpersistence = 'p' and not exists (select from pg_index where indexrelid = c.oid and not indisready)`

type database struct {
	oid  uint32
	name string
	// usual says that it is in the default tablespace.
	open, usual bool
}

func decodeName(text string) string {
	name, _ := hex.DecodeString(text) // it is as a query wrote it
	return strings.ToValidUTF8(string(name), "?")
}

func (e *Engine) listDatabases(ctx context.Context) (found []database, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*probeTimeout)
	defer cancel()
	row, err := e.session.Row(ctx, databasesQuery)
	if err != nil {
		return nil, err
	}
	for entry := range strings.FieldsSeq(row[0]) {
		field := strings.Split(entry, ":")
		oid, _ := strconv.ParseUint(field[0], 10, 32) // all are as the query wrote them
		name, _ := hex.DecodeString(field[1])
		found = append(found, database{uint32(oid), string(name), field[2] == "t", field[3] == "t"})
	}
	return found, nil
}

// holders returns those of the suspects whose files a relation has. The server removes or empties a file only once every new
// statement sees that it is no relation's. So what was found wrong before this call, in a file that is still named, is a loss.
func (d database) holders(ctx context.Context, conn *pgconn.PgConn, suspects []loss) (held []loss, err error) {
	if len(suspects) == 0 {
		return nil, nil
	}
	var spaces, numbers []string
	for _, s := range suspects {
		spaces, numbers = append(spaces, fmt.Sprint(s.File.Space)), append(numbers, fmt.Sprint(s.File.Number))
	}
	row, err := server.Row(ctx, conn, fmt.Sprintf(holdersQuery, strings.Join(spaces, ","), strings.Join(numbers, ",")))
	if err != nil {
		return nil, err
	}
	for entry := range strings.FieldsSeq(row[0]) {
		place, name, _ := strings.Cut(entry, ":")
		i, _ := strconv.Atoi(place) // it is as the query wrote it
		s := suspects[i-1]
		s.Holds = decodeName(name) + " in the database " + strings.ToValidUTF8(d.name, "?")
		held = append(held, s)
	}
	return held, nil
}

// census compares the files of one run of a server with its catalog. A server opens a file only when a client needs it.
type census struct {
	e        *Engine
	removals *server.Removals
	// removed has the names of the files whose removal is not known to be the server's own doing.
	removed map[wal.File]string
	// extents is nil if the files can't be measured.
	extents *extents
	// counted is when each database was last searched whole, and every how often that is.
	counted map[uint32]time.Time
	every   time.Duration
	// doubt is what the last look found wrong with a directory, or heard from the server against its data.
	doubt string
	// refusals counts, by database, the logins in a row that the server has refused for a cause that may last.
	refusals map[uint32]int
}

// newCensus must come before the server starts, since replay covers up what the files lack.
func (e *Engine) newCensus(ctx context.Context) (*census, error) {
	c := &census{e: e, removed: map[wal.File]string{}, counted: map[uint32]time.Time{}, every: fullCensusEvery}
	var err error
	if c.removals, err = e.home.WatchRemovals(currentData); err != nil {
		e.opts.Log.Warn("a table's file that is removed may go unnoticed, since the data directory can't be watched", "error", err)
		c.every = blindCensusEvery
	}
	c.extents, err = e.checkStoppedFiles(ctx)
	e.announce(func() { e.health.locked = nil })
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// scrub runs until ctx ends.
func (c *census) scrub(ctx context.Context, process *server.Process) {
	if c.extents != nil {
		c.e.keepScrubbing(ctx, process, c.extents.files)
	}
}

func (c *census) close() {
	if c.removals != nil {
		c.removals.Close()
	}
}

// caughtUp reports whether the server's catalog is as new as its files. A former
// primary may answer before it has replayed what it did to them. The caller holds mu.
func (e *Engine) caughtUp() bool {
	s := &e.server
	return s.up && (s.promoted || s.replayed >= min(s.resumeAt, e.exposed))
}

// judgeable reports whether the log and the catalog account for all that the server has done to its files. The caller holds mu.
func (e *Engine) judgeable() bool { return e.ledger != nil && e.ledger.Data == sound && e.caughtUp() }

// keep runs until ctx ends.
func (c *census) keep(ctx context.Context) {
	e := c.e
	for ctx.Err() == nil {
		var asked uint64
		var urgent, judgeable, closed bool
		rest, cancel := context.WithTimeout(ctx, censusEvery)
		_ = e.await(rest, func() bool { // either way it is time to look
			asked, judgeable, closed = e.health.asked, e.judgeable(), e.server.closed
			urgent = asked > e.health.answered
			return judgeable && (urgent && c.doubt == "" || c.extents != nil && c.extents.behind)
		})
		cancel()
		err := c.look(ctx, judgeable, urgent)
		if ctx.Err() != nil {
			return
		}
		c.conclude(err)
		e.announce(func() {
			if judgeable && c.doubt == "" {
				e.health.answered = asked
			}
		})
		if (judgeable || closed) && c.extents != nil {
			if err := c.extents.keepUp(ctx); err != nil && ctx.Err() == nil {
				e.opts.Log.Warn("what the server's files must hold can't be brought up to date", "error", err)
			}
		}
	}
}

// conclude believes what no catalog can confirm once two looks in a row have found the same, since one can fall within a DROP DATABASE.
func (c *census) conclude(err error) {
	e, missing, doubt := c.e, errors.Is(err, server.ErrDamaged), ""
	if server.BlamesData(err) {
		err = fmt.Errorf("%w: %w", server.ErrDamaged, ownWords(err))
	}
	if errors.Is(err, server.ErrDamaged) {
		doubt = err.Error()
	}
	confirmed := doubt != "" && doubt == c.doubt
	c.doubt = doubt
	e.get(func() {
		h := &e.health
		if h.locked = nil; errors.Is(err, fs.ErrPermission) {
			h.locked = err
		}
		// An error of the server's may pass, so it counts only while it lasts.
		if err == nil || confirmed && !missing {
			h.failing = err
		}
	})
	// This also stores what an earlier call failed to.
	failed := e.amendLosses(func(l *losses) {
		if confirmed && missing {
			l.condemn(err)
		}
	})
	if failed != nil {
		e.opts.Log.Warn("a loss would be forgotten at a restart", "error", failed)
	}
}

// look returns nil only if it has looked at all that was due. What it finds in files, it adds to the losses.
func (c *census) look(ctx context.Context, judgeable, thorough bool) error {
	e := c.e
	if c.removals != nil && !c.removals.Take(c.removed) || len(c.removed) > maxRemoved {
		c.every = blindCensusEvery
	}
	if len(c.removed) > maxRemoved {
		clear(c.removed)
	}
	if err := e.home.CheckFiles(currentData); err != nil {
		return err
	}
	if !judgeable {
		var up bool
		var refusal error
		if e.get(func() { up = e.server.up }); !up {
			_, refusal = e.listDatabases(ctx) // a server that lets nobody in may say why
		}
		return cmp.Or(refusal, errors.New("the server is still recovering"))
	}
	if err := e.home.CheckMap(currentData, "global"); err != nil {
		return err
	}
	var untold error
	if c.extents != nil {
		untold = c.extents.check(ctx, c.removed, thorough)
	}
	maps.DeleteFunc(c.removed, func(file wal.File, _ string) bool { return !file.IsRelation() })
	// The databases are listed after the suspects, so one that is not listed has been dropped.
	suspects := c.suspects()
	databases, err := e.listDatabases(ctx)
	if err != nil {
		return err
	}
	var shut []string
	refusals := map[uint32]int{}
	for _, d := range databases {
		var own []loss
		if own = suspects[d.oid]; d.open {
			own = slices.Concat(own, suspects[0]) // any database knows the shared catalogs
		}
		delete(suspects, d.oid)
		if err := c.search(ctx, d, own); errors.Is(err, server.ErrDamaged) || server.BlamesData(err) {
			// A database that is dropped or moved meanwhile takes its files with it.
			if now, failed := e.listDatabases(ctx); failed != nil || slices.Contains(now, d) {
				return cmp.Or(failed, err)
			}
		} else if err != nil {
			if untold = err; server.Refuses(err) {
				refusals[d.oid] = c.refusals[d.oid] + 1
			}
			if refusals[d.oid] >= maxFailedTries {
				shut = append(shut, fmt.Sprintf("the database %s takes no session here: %v", d.name, ownWords(err)))
			}
		} else if d.open {
			delete(suspects, 0)
		}
	}
	c.refusals = refusals
	e.get(func() { e.server.shutDatabases = shut })
	delete(suspects, 0)
	return errors.Join(untold, c.settle(slices.Concat(slices.Collect(maps.Values(suspects))...), nil))
}

// suspects returns, by database, what its catalog is to be asked about. Only a primary asks again about a file that is
// known to be lost. A standby may have spread the loss by then, as replay does when it clones a database.
func (c *census) suspects() map[uint32][]loss {
	suspects := map[uint32][]loss{}
	var stored []loss
	var leading bool
	c.e.get(func() { stored, leading = c.e.health.losses.Files, c.e.server.promoted })
	for _, s := range stored {
		if s.Holds == "" || leading {
			suspects[s.File.Database] = append(suspects[s.File.Database], s)
		}
	}
	for file, name := range c.removed {
		suspects[file.Database] = append(suspects[file.Database], lostFile(file, name))
	}
	return suspects
}

// search checks one database's directory, and asks its catalog about the suspects.
func (c *census) search(ctx context.Context, d database, suspects []loss) error {
	if d.usual {
		if err := c.e.home.CheckDatabase(currentData, fmt.Sprint("base/", d.oid)); err != nil {
			return err
		}
	}
	whole := time.Since(c.counted[d.oid]) > c.every
	if !d.open {
		return c.settleClosed(d, suspects)
	} else if !whole && len(suspects) == 0 {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, 2*probeTimeout)
	defer cancel()
	var conn *pgconn.PgConn
	err := c.e.betweenClones(limited, d.oid, func() (err error) {
		conn, err = c.e.home.Login(limited, server.Local+" application_name=cellmend"+server.InDatabase(d.name))
		return err
	})
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	// A clone has its template's file numbers, and may have taken its name. Nobody can rename it while this session lasts.
	if row, err := server.Row(ctx, conn, reachedQuery); err != nil {
		return err
	} else if row[0] != fmt.Sprint(d.oid) {
		return fmt.Errorf("another database has just taken the name %q", d.name)
	}
	if whole {
		row, err := server.Row(ctx, conn, missingQuery)
		if err != nil {
			return err
		}
		for name := range strings.FieldsSeq(row[0]) {
			if file, ok := server.ParseFile(name); ok {
				suspects = append(suspects, lostFile(file, name))
			}
		}
	}
	held, err := d.holders(ctx, conn, suspects)
	if err != nil {
		return err
	}
	if whole {
		c.counted[d.oid] = time.Now()
	}
	return c.settle(suspects, held)
}

// settleClosed is for a database whose catalog can't be asked. What the log does not account for is a loss there, since
// nothing else would excuse it. A removal alone is not: the log is asked about that file when it is next measured.
func (c *census) settleClosed(d database, suspects []loss) error {
	var found, held []loss
	c.e.get(func() { found = c.e.health.losses.Files })
	suspects = slices.DeleteFunc(suspects, func(s loss) bool { return s.Holds != "" })
	for _, s := range suspects {
		if slices.Contains(found, s) {
			s.Holds = "a relation in the closed database " + strings.ToValidUTF8(d.name, "?")
			held = append(held, s)
		}
	}
	return c.settle(suspects, held)
}

// settle takes a catalog's answer: of the files that it was asked about, only those that are held are lost.
func (c *census) settle(asked, held []loss) error {
	if len(asked) == 0 {
		return nil
	}
	settled := map[wal.File]bool{}
	for _, s := range asked {
		delete(c.removed, s.File)
		settled[s.File] = true
	}
	return c.e.amendLosses(func(l *losses) {
		// A whole search may meet a known loss that a standby did not ask about.
		l.Files = slices.DeleteFunc(slices.Clone(l.Files), func(s loss) bool { return settled[s.File] && (s.Holds == "" || c.e.server.promoted) })
		l.add(held...)
	})
}
