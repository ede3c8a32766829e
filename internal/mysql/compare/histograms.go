package compare

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
)

// A read-only server neither builds nor drops a histogram, though it counts the statement as applied. So claims list the primary's,
// and its successor builds them for itself.

// Histogram is that of one column.
type Histogram struct {
	Table   binlog.Table `json:"table"`
	Column  string       `json:"column"`
	Buckets string       `json:"buckets"`
	// Update is "auto" or "manual".
	Update string `json:"update"`
}

// histogramsIn never returns nil.
func histogramsIn(ctx context.Context, db server.Querier) ([]Histogram, error) {
	_, rows, err := server.Table(ctx, db, `select schema_name, table_name, column_name, histogram ->> '$."number-of-buckets-specified"',
		if(histogram ->> '$."auto-update"' = 'true', 'auto', 'manual') from information_schema.column_statistics`)
	found := make([]Histogram, len(rows))
	for i, row := range rows {
		found[i] = Histogram{binlog.Table{Schema: row[0], Name: row[1]}, row[2], row[3], row[4]}
	}
	return found, err
}

// Restate has the histograms listed again, if there are any, so that the log's recent part always has them. It does not wait.
func (w *Witness) Restate() {
	w.restate.Store(true)
	end := w.entries.State().End.Index
	w.owe(stretch{end, end})
}

// oweHistograms adds a debt whose claim will list them.
func (w *Witness) oweHistograms(ctx context.Context, db *sql.DB) error {
	if !w.restate.Swap(false) || slices.ContainsFunc(w.debts, func(d *debt) bool { return d.lists && d.rest == "" }) {
		return nil
	}
	has, err := histogramsIn(ctx, db)
	if len(has) > 0 {
		w.debts = append(w.debts, &debt{table: has[0].Table, after: w.read, lists: true})
	}
	return err
}

// buildHistograms gives the server those of a claim, and no others.
func buildHistograms(ctx context.Context, db *sql.DB, wanted []Histogram) error {
	has, err := histogramsIn(ctx, db)
	analyze := func(h Histogram, action string) {
		_, failure := db.ExecContext(ctx, "analyze local table "+h.Table.Quoted()+" "+action)
		err = errors.Join(err, failure)
	}
	for _, h := range has {
		if !slices.Contains(wanted, h) {
			analyze(h, "drop histogram on "+quoted(h.Column))
		}
	}
	for _, h := range wanted {
		if !slices.Contains(has, h) {
			analyze(h, fmt.Sprintf("update histogram on %s with %s buckets %s update", quoted(h.Column), h.Buckets, h.Update))
		}
	}
	return err
}

// repeatAnalyses runs the log's statements on histograms after an index again, without logging them.
func (w *Witness) repeatAnalyses(ctx context.Context, db *sql.DB, after uint64) (err error) {
	analysis := regexp.MustCompile(`(?is)^\s*analyze(\s+tables?\b.*\bhistogram\b.*)`)
	unread := w.each(ctx, stretch{after, w.entries.State().End.Index}, func(_ uint64, contents binlog.Contents) {
		statement, _ := contents.Statement()
		if parts := analysis.FindStringSubmatch(statement.Text); parts != nil {
			err = errors.Join(err, runIn(ctx, db, statement.Schema, "analyze local"+parts[1]))
		}
	})
	return errors.Join(err, unread)
}

func runIn(ctx context.Context, db *sql.DB, schema, statement string) error {
	conn, err := db.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	if schema != "" {
		_, err = conn.ExecContext(ctx, "use "+quoted(schema))
	}
	if err == nil {
		_, err = conn.ExecContext(ctx, statement)
	}
	return err
}
