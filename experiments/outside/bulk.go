package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// bulkLoad makes 40 MB of WAL, draws nothing, and never commits.
	bulkLoad = "BEGIN; INSERT INTO bulk SELECT repeat('x', 8000) FROM generate_series(1, 5000)"
	// loadWait is how long a draw waits for a load to end.
	loadWait = 500 * time.Millisecond
	// loadLead is the head start of a load or of draws, which is less than a load takes.
	loadLead = 20 * time.Millisecond
)

// placing is where a bulk load lies in the WAL, beside a sequence's record.
type placing string

const (
	noLoad placing = ""
	before placing = "before"
	around placing = "around"
	after  placing = "after"
)

// loader is a session that pushes everything else out of the server's WAL buffers.
type loader struct {
	conn    *pgconn.PgConn
	outcome string
}

func (f *fleet) openLoader(ctx context.Context, p process) (*loader, error) {
	conn, err := f.session(ctx, p, false)
	if err != nil {
		return nil, err
	}
	results, err := conn.Exec(ctx, "SELECT pg_size_bytes(current_setting('wal_buffers')) <= pg_size_bytes('16MB')").ReadAll()
	if err == nil && string(results[0].Rows[0][0]) != "t" {
		err = errors.New("wal_buffers is too large for a bulk load to overrun it")
	}
	if err != nil {
		hangUp(conn)
		return nil, err
	}
	return &loader{conn: conn}, nil
}

func (l *loader) run(ctx context.Context) {
	began := time.Now()
	if err := l.conn.Exec(ctx, bulkLoad).Close(); err != nil {
		l.outcome = fmt.Sprintf("the load's end was not heard: %v", err)
		return
	}
	l.outcome = fmt.Sprintf("the load took %d ms", time.Since(began).Milliseconds())
}

// await starts the load, and leaves it running if it takes over loadWait.
func (l *loader) await(ctx context.Context, group *sync.WaitGroup) {
	waitCtx, done := context.WithTimeout(ctx, loadWait)
	group.Go(func() {
		defer done()
		l.run(ctx)
	})
	<-waitCtx.Done()
}

// stagesFor has a stage for each cache, placing and maker, and takes the ways in turn.
func stagesFor(caches []int, loads []placing) (stages []stage) {
	all := ways()
	for _, cache := range caches {
		for _, load := range loads {
			for _, maker := range []ending{alone, leftOpen, rolledBack} {
				stages = append(stages, stage{all[len(stages)%len(all)], maker, cache, load})
			}
		}
	}
	return stages
}

func (f *fleet) loseBesideLoads(ctx context.Context) error {
	return f.runStages(ctx, stagesFor([]int{1}, []placing{before, around, after}))
}

// loseCached has caches smaller and larger than the 32 values of a record. It leaves the sequence with one.
func (f *fleet) loseCached(ctx context.Context) error {
	return f.runStages(ctx, stagesFor([]int{10, 100}, []placing{noLoad, after}))
}
