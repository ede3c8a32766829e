package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// largeValue is the most that simdb takes, and largeRecord is more than any one message holds.
	largeValue  = 4 << 20
	largeRecord = 20 << 20
)

func largeKey(shard string, n int) string { return fmt.Sprintf("{@%s}large%d", shard, n) }

func largeContent(n int) string {
	content := make([]byte, largeValue)
	_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)}).Read(content) // it never fails
	return string(content)
}

// writeLarge makes one entry that takes many messages to send.
func (f *fleet) writeLarge(ctx context.Context, p process, n int) error {
	key := largeKey(p.Shard, n)
	if f.postgres {
		_, err := f.ask(ctx, p, fmt.Sprintf("SELECT pg_logical_emit_message(true, 'large', repeat(md5('%[1]s'), %[2]d)); INSERT INTO counters VALUES ('%[1]s', 1)", key, largeRecord/32))
		return err
	}
	db := f.openRedis(p.Addr)
	defer db.close()
	return db.client.Set(ctx, key, largeContent(n), 0).Err()
}

// hasLarge fails if a replica holds a write in part or altered. A record with a wrong checksum stops PostgreSQL's replay.
func (f *fleet) hasLarge(ctx context.Context, p process, n int) (bool, error) {
	key := largeKey(p.Shard, n)
	if f.postgres {
		count, err := f.ask(ctx, p, "SELECT count(*) FROM counters WHERE key = '"+key+"'")
		return count == "1", err
	}
	db := f.openRedis(p.Addr)
	defer db.close()
	value, err := db.client.Do(ctx, "LOCALGET", key).Text()
	if isNil(err) {
		return false, nil
	}
	if err == nil && value != largeContent(n) {
		err = fmt.Errorf("%s has other bytes for %s", p.Name, key)
	}
	return true, err
}

// cutTransfers slows the primary's link, and ends a sender or a receiver while a large entry is on it.
func (f *fleet) cutTransfers(ctx context.Context) error {
	faults := [][]string{nil, {"kill PRIMARY"}, {"kill FIRST"}, {"power-loss PRIMARY"}, {"kill FIRST SECOND"}, {"freeze PRIMARY"}, {"power-loss FIRST", "kill PRIMARY"}}
	// A thin link would hold up simdb's client as long as its followers.
	slow, lasts := "delay --delay 80ms ", 1500
	if f.postgres {
		slow, lasts = "bandwidth --mbit 60 ", 4000
	}
	return f.eachShard(func(i int, shard string) error {
		random := rand.New(rand.NewPCG(f.seed, uint64(i)))
		for n, fault := range faults {
			primary, _, err := f.roles(ctx, shard)
			if err != nil {
				return err
			}
			if err := f.inject(ctx, slow+primary.Name); err != nil {
				return err
			}
			var writer sync.WaitGroup
			var answer error
			writer.Go(func() { answer = f.writeLarge(ctx, primary, n) })
			sleep(ctx, time.Duration(100+random.IntN(lasts))*time.Millisecond)
			err = f.injectByRole(ctx, shard, fault...)
			sleep(ctx, time.Second)
			err = errors.Join(err, f.recover(ctx, shard, fmt.Sprint(fault)))
			if writer.Wait(); err != nil {
				return err
			}
			f.notef("    %s, %v: %v", shard, fault, answer)
			if err := f.judgeLarge(ctx, shard, n, answer == nil); err != nil {
				return err
			}
		}
		return nil
	})
}

func (f *fleet) judgeLarge(ctx context.Context, shard string, n int, acknowledged bool) error {
	if err := f.whole(ctx, shard, time.Now()); err != nil {
		return err
	}
	rows, err := f.ps(ctx, shard)
	holders := 0
	for _, p := range rows {
		has, err := f.hasLarge(ctx, p, n)
		f.verdict.expect(largeWhole, err == nil, "%v", err)
		if has {
			holders++
		}
	}
	f.verdict.expect(largeWhole, holders == len(rows) || holders == 0 && !acknowledged, "%d replicas have %s, acknowledged: %v", holders, largeKey(shard, n), acknowledged)
	return err
}
