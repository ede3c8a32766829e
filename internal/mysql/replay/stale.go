package replay

import (
	"context"
	"slices"

	"cellmend/internal/mysql/binlog"
)

// spareCascades returns a transaction in which no update undoes a cascade of its own statement.
//
// A trigger or a function may change a row's parent after the primary has read the row. InnoDB cascades, and the update then writes
// only the columns that it has changed. But the binlog has the whole row as it was read, and an applier would write all of that.
func (f *Feeder) spareCascades(ctx context.Context, t *binlog.Transaction) (*binlog.Transaction, error) {
	places := map[binlog.Table][]int{}
	for _, table := range updatedAfterAnother(t.Contents) {
		cascaded, err := f.cascadedIn(ctx, table)
		if err != nil {
			return nil, err
		}
		if len(cascaded) > 0 {
			places[table] = cascaded
		}
	}
	if len(places) == 0 {
		return t, nil
	}
	return t.WithoutUnchanged(places), nil
}

// updatedAfterAnother returns the tables that a statement updates after it has updated or deleted from another.
func updatedAfterAnother(contents binlog.Contents) (tables []binlog.Table) {
	var changed []binlog.Table
	for change, endsStatement := range contents.Changes() {
		if change.Kind != binlog.Insert && !slices.Contains(changed, change.Table) {
			changed = append(changed, change.Table)
		}
		if change.Kind == binlog.Update && len(changed) > 1 && !slices.Contains(tables, change.Table) {
			tables = append(tables, change.Table)
		}
		if endsStatement {
			changed = changed[:0]
		}
	}
	return tables
}

func (f *Feeder) cascadedIn(ctx context.Context, table binlog.Table) ([]int, error) {
	// This also waits for the last DDL. An applier finds a row of a table with no key by all of its columns, so nothing would help there.
	if known, err := f.generatedIn(ctx, table); err != nil || len(known.Key) == 0 {
		return nil, err
	}
	if places, found := f.cascaded[table]; found {
		return places, nil
	}
	places, err := f.Server.Cascaded(ctx, table)
	if err == nil {
		f.cascaded[table] = places
	}
	return places, err
}
