package integrity

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// reachedQuery gives the ID of a session's database.
const reachedQuery = server.Briefly + `select oid from pg_database where datname = current_database()`

// missingQuery lists the files that are not there, of the relations in its snapshot. Some may have been dropped or rewritten since.
const missingQuery = server.Briefly + `select string_agg(path, ' ')
	from (select pg_relation_filepath(oid) path from pg_class where relpersistence = 'p' offset 0) c
	where path is not null and (pg_stat_file(path, true)).size is null`

// holdersQuery takes tablespaces and file numbers, and gives the place in that list and the name of each relation that has one now.
// An index that is not ready is one that is being built, or whose build was cut short.
const holdersQuery = server.Briefly + `select string_agg(place || ':' || encode(textsend(c.oid::regclass::text), 'hex'), ' ')
	from unnest('{%s}'::oid[], '{%s}'::oid[]) with ordinality f (space, number, place),
		pg_filenode_relation(space, number) holder join pg_class c on c.oid = holder
	where relpersistence = 'p' and not exists (select from pg_index where indexrelid = c.oid and not indisready)`

// holders returns those of the suspects whose files a relation has. The server removes or empties a file only once every new
// statement sees that it is no relation's. So what was found wrong before this call, in a file that is still named, is a loss.
func holders(ctx context.Context, conn *pgconn.PgConn, d server.Database, suspects []Loss) (held []Loss, err error) {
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
		s.Holds = server.DecodeName(name) + " in the database " + strings.ToValidUTF8(d.Name, "?")
		held = append(held, s)
	}
	return held, nil
}

// search checks one database's directory, and asks its catalog about the suspects.
func (k *Check) search(ctx context.Context, d server.Database, suspects []Loss) error {
	c := k.checker
	if d.Usual {
		if err := c.opts.Home.CheckDatabase(c.opts.Data, fmt.Sprint("base/", d.OID)); err != nil {
			return err
		}
	}
	whole := time.Since(k.counted[d.OID]) > k.every
	if !d.Open {
		return k.settleClosed(d, suspects)
	} else if !whole && len(suspects) == 0 {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	var conn *pgconn.PgConn
	err := k.Templates.BetweenClones(limited, d.OID, func() (err error) {
		conn, err = c.opts.Home.Login(limited, server.Local+" application_name=cellmend"+server.InDatabase(d.Name))
		return err
	})
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	// A clone has its template's file numbers, and may have taken its name. Nobody can rename it while this session lasts.
	if row, err := server.Row(ctx, conn, reachedQuery); err != nil {
		return err
	} else if row[0] != fmt.Sprint(d.OID) {
		return fmt.Errorf("another database has just taken the name %q", d.Name)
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
	held, err := holders(ctx, conn, d, suspects)
	if err != nil {
		return err
	}
	if whole {
		k.counted[d.OID] = time.Now()
	}
	return k.settle(suspects, held)
}

// settleClosed decides the suspected losses of a closed database, whose catalog can't be asked. What the log does not account for is a
// loss there, since nothing else would excuse it. A removal alone is not: the log is asked about that file when it is next measured.
func (k *Check) settleClosed(d server.Database, suspects []Loss) error {
	var held []Loss
	found := k.checker.Findings().Losses.Files
	suspects = slices.DeleteFunc(suspects, func(s Loss) bool { return s.Holds != "" })
	for _, s := range suspects {
		if slices.Contains(found, s) {
			s.Holds = "a relation in the closed database " + strings.ToValidUTF8(d.Name, "?")
			held = append(held, s)
		}
	}
	return k.settle(suspects, held)
}

// settle takes a catalog's answer: of the files that it was asked about, only those that are held are lost.
func (k *Check) settle(asked, held []Loss) error {
	if len(asked) == 0 {
		return nil
	}
	settled := map[wal.File]bool{}
	for _, s := range asked {
		delete(k.removed, s.File)
		settled[s.File] = true
	}
	promoted := k.checker.opts.Replica.Snapshot().Promoted
	return k.checker.Amend(func(l *Losses) {
		// A whole search may meet a known loss that a standby did not ask about.
		l.Files = slices.DeleteFunc(slices.Clone(l.Files), func(s Loss) bool { return settled[s.File] && (s.Holds == "" || promoted) })
		l.add(held...)
	})
}
