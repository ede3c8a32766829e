package main

import (
	"context"
	"fmt"
	"time"
)

// limit is P1's, and is also allowed for a failover.
const limit = 30 * time.Second

func (f *fleet) notef(format string, args ...any) {
	fmt.Printf("%6.1f s  %s\n", time.Since(f.began).Seconds(), fmt.Sprintf(format, args...))
}

// await polls until wrong returns nil, or the limit has passed since a time.
func await(ctx context.Context, since time.Time, wrong func(context.Context) error) error {
	for {
		tryCtx, cancel := context.WithTimeout(ctx, 3*time.Second)
		err := wrong(tryCtx)
		cancel()
		if err == nil && time.Since(since) > limit {
			return fmt.Errorf("it took %v", time.Since(since))
		}
		if err == nil || time.Since(since) > limit || !sleep(ctx, 50*time.Millisecond) {
			return err
		}
	}
}

// written waits for an acknowledged write that was sent after a time.
func (f *fleet) written(ctx context.Context, shard string, since time.Time) (w event, err error) {
	err = await(ctx, since, func(context.Context) error {
		if w = f.history.newest(shard); !w.Start.After(since) {
			return fmt.Errorf("%s takes no write", shard)
		}
		return nil
	})
	return w, err
}

// follows fails unless a replica has the right settings, and has applied a write.
func (f *fleet) follows(ctx context.Context, p process, w event) error {
	db := f.open(p.Addr)
	defer db.close()
	if err := db.following(ctx); err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	}
	return f.holds(ctx, p, w)
}

// holds fails unless a replica has applied a write.
func (f *fleet) holds(ctx context.Context, p process, w event) error {
	db := f.open(p.Addr)
	defer db.close()
	if value, err := db.localGet(ctx, w.Key); err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	} else if w.times(value) == 0 {
		return fmt.Errorf("%s lacks %v", p.Name, w)
	}
	return nil
}

// whole waits until a write sent after a time is on every follower.
func (f *fleet) whole(ctx context.Context, shard string, since time.Time) error {
	w, err := f.written(ctx, shard, since)
	if err != nil {
		return err
	}
	return await(ctx, since, func(ctx context.Context) error {
		_, followers, err := f.roles(ctx, shard)
		for _, p := range followers {
			if err == nil {
				err = f.follows(ctx, p, w)
			}
		}
		return err
	})
}

// recover ends a shard's faults, and waits until it is whole.
func (f *fleet) recover(ctx context.Context, shard, from string) error {
	if err := f.inject(ctx, "heal "+shard); err != nil {
		return err
	}
	err := f.whole(ctx, shard, time.Now())
	f.verdict.expect(recovers, err == nil, "%s after %s: %v", shard, from, err)
	return err
}

func (f *fleet) recoverAll(ctx context.Context, from string) error {
	if err := f.inject(ctx, "heal fleet"); err != nil {
		return err
	}
	return f.eachShard(func(_ int, shard string) error { return f.recover(ctx, shard, from) })
}

// expectWrite tests a claim that a shard takes a write from now on.
func (f *fleet) expectWrite(ctx context.Context, c claim, shard, during string) error {
	_, err := f.written(ctx, shard, time.Now())
	f.verdict.expect(c, err == nil, "%s: %v", during, err)
	return err
}

// expectDown tests that a shard takes no write for a while, which is several failovers long.
func (f *fleet) expectDown(ctx context.Context, c claim, shard, during string) {
	since := time.Now()
	sleep(ctx, 4*time.Second)
	w := f.history.newest(shard)
	f.verdict.expect(c, !w.Start.After(since), "%s: %v", during, w)
}

// expectLeftDown tests that a replica that was killed is not started, for as long as many repairs take.
func (f *fleet) expectLeftDown(ctx context.Context, c claim, p process) error {
	sleep(ctx, 4*time.Second)
	rows, err := f.ps(ctx, p.Name)
	if err == nil {
		f.verdict.expect(c, len(rows) == 1 && rows[0].PID == 0, "%v", rows)
	}
	return err
}

// awaitTrue waits until a query's answer is true.
func (f *fleet) awaitTrue(ctx context.Context, p process, sql string) error {
	return await(ctx, time.Now(), func(ctx context.Context) error {
		answer, err := f.ask(ctx, p, sql)
		if err == nil && answer != "t" {
			return fmt.Errorf("%s: %s gives %q", p.Name, sql, answer)
		}
		return err
	})
}

// outlive kills a shard's primary, and tests a claim that the shard is then whole again.
func (f *fleet) outlive(ctx context.Context, c claim, shard, change string) error {
	err := f.inject(ctx, "kill "+shard+"/primary")
	if err == nil {
		err = f.expectWrite(ctx, failsOver, shard, change)
	}
	if err == nil {
		err = f.recover(ctx, shard, change)
	}
	f.verdict.expect(c, err == nil, "%s: %v", change, err)
	return err
}

func (f *fleet) outliveAll(ctx context.Context) error {
	return f.eachShard(func(_ int, shard string) error { return f.outlive(ctx, failsOver, shard, "a kill") })
}
