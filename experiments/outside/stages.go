package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// stage is a way to draw, and the transaction that makes the value's WAL record: the draw's own, or another session's.
type stage struct {
	way   way
	maker ending
	// cache is the sequence's CACHE.
	cache int
	load  placing
}

func (s stage) String() string {
	text := s.way.name + ", with its own record"
	if s.maker != alone {
		text = fmt.Sprintf("%s, with the record of a transaction %s", s.way.name, s.maker)
	}
	if s.cache > 1 {
		text += fmt.Sprintf(", CACHE %d", s.cache)
	}
	if s.load != noLoad {
		text += fmt.Sprintf(", and a bulk load %s it", s.load)
	}
	return text
}

// loseRecords takes one way at a time, so that an answer is not held merely because another's is.
func (f *fleet) loseRecords(ctx context.Context) error {
	var stages []stage
	for _, maker := range []ending{alone, leftOpen, rolledBack} {
		for _, w := range ways() {
			stages = append(stages, stage{way: w, maker: maker, cache: 1})
		}
	}
	return f.runStages(ctx, stages)
}

func (f *fleet) runStages(ctx context.Context, stages []stage) error {
	return f.eachShard(func(i int, shard string) error {
		for _, s := range dealt(stages, i) {
			if err := f.loseRecord(ctx, shard, s); err != nil {
				return fmt.Errorf("%v: %w", s, err)
			}
			if err := f.recover(ctx, shard, s.String()); err != nil {
				return err
			}
		}
		return nil
	})
}

// loseRecord draws with both standbys down, and then has them go on without the primary. The next
// primary gives the same values out, so any that a client heard is heard twice.
func (f *fleet) loseRecord(ctx context.Context, shard string, s stage) error {
	// With loadWait, these are about as long as the time for which a primary with no quorum may answer.
	const makerWait, drawWait = 100 * time.Millisecond, 400 * time.Millisecond
	primary, followers, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	endings := []ending{alone, alone, leftOpen, leftOpen, rolledBack, rolledBack}
	drawers := make([]*drawer, len(endings)+1)
	for i := range drawers {
		if drawers[i], err = f.openDrawer(ctx, primary, i%2 == 0); err != nil {
			return err
		}
		defer hangUp(drawers[i].conn)
		if heard, err := drawers[i].draw(ctx, s.way, alone, 0, ""); err != nil || len(heard) != 1 {
			return errors.Join(fmt.Errorf("with no fault, the client heard %v", heard), err)
		}
	}
	maker := drawers[len(endings)]
	if s.cache > 1 {
		// This also empties every session's cache.
		if err := maker.conn.Exec(ctx, fmt.Sprintf("ALTER SEQUENCE shared CACHE %d", s.cache)).Close(); err != nil {
			return err
		}
	}
	loader, err := f.openLoader(ctx, primary)
	if err != nil {
		return err
	}
	defer hangUp(loader.conn)
	// After setval, the next draw needs a new record.
	if err := maker.conn.Exec(ctx, "SELECT setval('shared', nextval('shared'))").Close(); err != nil {
		return err
	}
	if err := f.inject(ctx, "keep-down "+followers[0].Name+" "+followers[1].Name); err != nil {
		return err
	}
	window := makerWait + drawWait
	if s.load != noLoad {
		window += loadWait
	}
	tryCtx, cancel := context.WithTimeout(ctx, window)
	defer cancel()
	// The port may hold any of these answers, so none is required.
	var group sync.WaitGroup
	switch s.load {
	case before:
		loader.await(tryCtx, &group)
	case around:
		group.Go(func() { loader.run(tryCtx) })
		sleep(ctx, loadLead)
	}
	if s.maker != alone {
		group.Go(func() { _, _ = maker.draw(tryCtx, simple("silent", silentDraw), s.maker, time.Hour, s.String()) })
		sleep(ctx, makerWait)
		if s.load == after {
			loader.await(tryCtx, &group)
		}
	}
	for i, end := range endings {
		group.Go(func() {
			if s.cache > 1 && s.maker != alone {
				// The value that is heard then comes from the session's memory.
				_, _ = drawers[i].draw(tryCtx, simple("silent", silentDraw), rolledBack, 0, s.String())
			}
			_, _ = drawers[i].draw(tryCtx, s.way, end, drawWait/2, s.String())
		})
	}
	if s.maker == alone && s.load == after {
		sleep(ctx, loadLead)
		loader.run(tryCtx)
	}
	group.Wait()
	if s.load != noLoad {
		f.notef("%v: %s", s, loader.outcome)
	}
	if err := f.inject(ctx, "keep-down "+primary.Name, "heal "+followers[0].Name); err != nil {
		return err
	}
	if err := f.expectWrite(ctx, failsOver, shard, s.String()); err != nil {
		return err
	}
	return await(ctx, time.Now(), func(ctx context.Context) error { return f.drawAgain(ctx, shard, 100*s.cache) })
}

// drawAgain takes n values, which must be more than the lost records can have served.
func (f *fleet) drawAgain(ctx context.Context, shard string, n int) error {
	primary, _, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	d, err := f.openDrawer(ctx, primary, true)
	if err != nil {
		return err
	}
	defer hangUp(d.conn)
	_, err = d.draw(ctx, simple("after a failover", fmt.Sprintf("SELECT drawn() FROM generate_series(1, %d)", n)), alone, 0, "")
	return err
}

// expectNoAlert shows that the guards read their servers' WAL buffers, and did not fall back on flushing.
func (f *fleet) expectNoAlert(ctx context.Context) error {
	// An alert takes "a few seconds".
	sleep(ctx, 6*time.Second)
	out, err := f.run(ctx, "faults")
	if err == nil {
		f.verdict.expect(buffersRead, !bytes.Contains(out, []byte("database-alert")), "%s", out)
	}
	return err
}
