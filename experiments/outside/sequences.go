package main

import "context"

// takeValues draws from a PostgreSQL sequence in transactions that never commit, and expects more
// than any client had been given before. It draws enough each time to need a new WAL record.
func (f *fleet) takeValues(ctx context.Context, p process) {
	db := f.openPostgres(p.Addr)
	defer db.close()
	for sleep(ctx, pace) {
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		before := f.history.given(p.Shard, 0)
		if first, last, err := db.draw(requestCtx); err == nil {
			f.verdict.expect(valuesOnce, first > before, "%s gave %d after %d", p.Name, first, before)
			f.history.given(p.Shard, last)
		}
		cancel()
	}
}

func (d *postgresDB) draw(ctx context.Context) (first, last int64, err error) {
	if err := d.connect(ctx); err != nil {
		return 0, 0, err
	}
	tx, err := d.conn.Begin(ctx)
	if err != nil {
		return 0, 0, err
	}
	// The values have been given, whatever becomes of the transaction.
	defer func() { _ = tx.Rollback(ctx) }()
	err = tx.QueryRow(ctx, "SELECT min(n), max(n) FROM (SELECT nextval('ids') AS n FROM generate_series(1, 40)) AS drawn").Scan(&first, &last)
	return first, last, err
}
