package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"
)

func consumersSuite() suite {
	s := suiteOf([]claim{noneSkipped, slotFollows, slotSafe},
		phase{"the counters are published", (*fleet).publish},
		phase{"primaries die just after making a slot", (*fleet).killSlotMakers},
		phase{"terms change, and random faults overlap, under consumers", (*fleet).consumeThroughFaults})
	s.calm, s.prepare = true, (*fleet).addGateway
	return s
}

func (f *fleet) killSlotMakers(ctx context.Context) error {
	return f.eachShard(func(_ int, shard string) error {
		for range 3 {
			primary, _, err := f.roles(ctx, shard)
			if err != nil {
				return err
			}
			if _, err := f.ask(ctx, primary, "SELECT pg_create_logical_replication_slot('fresh', 'pgoutput')"); err != nil {
				return err
			}
			// This is sooner than the lab's command could do it.
			if err := errors.Join(killServer(primary), f.recover(ctx, shard, "a new slot")); err != nil {
				return err
			}
			_, err = f.askPrimary(ctx, shard, "SELECT count(*) FROM pg_logical_slot_peek_binary_changes('fresh', NULL, NULL, 'proto_version', '1', 'publication_names', 'counters');"+
				"SELECT pg_drop_replication_slot('fresh')")
			if f.verdict.expect(slotSafe, err == nil, "after %s: %v", primary.Name, err); err != nil {
				return err
			}
			// A slot that was only just dropped may come back.
			sleep(ctx, 300*time.Millisecond)
		}
		return nil
	})
}

// consumeThroughFaults has two consumers of each shard behind a gateway: one keeps its own position, and one trusts its slot.
func (f *fleet) consumeThroughFaults(ctx context.Context) error {
	var clients sync.WaitGroup
	defer clients.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	if err := f.startGateway(serving, &clients); err != nil {
		return err
	}
	var consumers []*subscriber
	for _, shard := range f.shards {
		for _, trusting := range []bool{false, true} {
			s, err := f.consume(ctx, &subscriber{shard: shard, name: "consumer", trusting: trusting}, gatewayAddr+"/"+shard)
			if err != nil {
				return err
			}
			defer s.stop()
			consumers = append(consumers, s)
		}
	}
	// The catalog keeps changing, and its old rows are vacuumed, which a slot that is behind needs.
	for _, shard := range f.shards {
		clients.Go(func() {
			p := process{Name: shard, Addr: gatewayAddr + "/" + shard}
			for sleep(serving, 500*time.Millisecond) {
				for _, sql := range []string{"ALTER TABLE counters ALTER value SET STATISTICS 10; ALTER PUBLICATION counters SET (publish = 'insert, update')", "VACUUM pg_attribute, pg_publication"} {
					_, _ = f.ask(serving, p, sql) // faults make some fail
				}
			}
		})
	}
	for _, faults := range []func(context.Context) error{f.changeEveryWay, f.chaos} {
		if err := errors.Join(faults(ctx), f.recoverAll(ctx, "faults under consumers")); err != nil {
			return err
		}
		err := each(consumers, func(_ int, s *subscriber) error {
			refusal, err := f.outcome(ctx, s)
			f.verdict.expect(slotFollows, refusal == nil && err == nil, "%s of %s: %v, %v", s.slot, s.shard, refusal, err)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func subscriptionsSuite() suite {
	s := suiteOf([]claim{rowsOnce},
		phase{"the counters are published", (*fleet).publish},
		phase{"publishers and subscribers fail together", (*fleet).subscribeInRing})
	s.calm, s.prepare = true, (*fleet).addGateway
	return s
}

// subscribeInRing has each shard subscribe to the next one's journal. That has a row for each write, and no key that would hide a repeat.
func (f *fleet) subscribeInRing(ctx context.Context) error {
	var gateway sync.WaitGroup
	defer gateway.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	if err := f.startGateway(serving, &gateway); err != nil {
		return err
	}
	publisher := func(i int) string { return f.shards[(i+1)%len(f.shards)] }
	err := f.eachShard(func(i int, shard string) error {
		_, err := f.askPrimary(ctx, shard, strings.NewReplacer("OWN", shard, "NEXT", publisher(i)).Replace(`
			CREATE TABLE OWN (key text, value bigint); CREATE TABLE NEXT (key text, value bigint);
			CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO OWN VALUES (new.key, new.value); RETURN new; END';
			CREATE TRIGGER note AFTER INSERT OR UPDATE ON counters FOR EACH ROW EXECUTE FUNCTION note();
			CREATE PUBLICATION journal FOR TABLE OWN`))
		return err
	})
	if err != nil {
		return err
	}
	since := time.Now()
	sleep(ctx, time.Second)
	// Made at once, each would wait for the next one's transaction, on plain servers too.
	for i, shard := range f.shards {
		sql := fmt.Sprintf("CREATE SUBSCRIPTION ring CONNECTION '%s' PUBLICATION journal", f.openPostgres(gatewayAddr+"/"+publisher(i)).url)
		if _, err := f.askPrimary(ctx, shard, sql); err != nil {
			return err
		}
	}
	for _, faults := range []func(context.Context) error{f.changeEveryWay, f.chaos} {
		if err := errors.Join(faults(ctx), f.recoverAll(ctx, "faults under subscriptions")); err != nil {
			return err
		}
	}
	return f.eachShard(func(i int, shard string) error { return f.judgeJournal(ctx, shard, publisher(i), since) })
}

// judgeJournal expects each of a shard's replicas to have every write that its publisher has acknowledged since a time.
func (f *fleet) judgeJournal(ctx context.Context, shard, publisher string, since time.Time) error {
	last, err := f.written(ctx, publisher, time.Now())
	if err != nil {
		return err
	}
	primary, followers, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	for _, p := range append(followers, primary) {
		err := f.awaitTrue(ctx, p, fmt.Sprintf("SELECT count(*) > 0 FROM %s WHERE key = '%s' AND value = %d", publisher, last.Key, last.Value))
		if f.verdict.expect(rowsOnce, err == nil, "%v", err); err != nil {
			return err
		}
		text, err := f.ask(ctx, p, "SELECT string_agg(key || ' ' || value, E'\\n') FROM "+publisher)
		if err != nil {
			return err
		}
		rows := map[change]int{}
		for line := range strings.Lines(text) {
			var c change
			if _, err := fmt.Sscan(line, &c.key, &c.value); err != nil {
				return err
			}
			rows[c]++
			// The verdict on followers' copies then shows that the publisher has kept this.
			f.history.add(event{Kind: localRead, Shard: publisher, Key: c.key, Via: p.Name, Value: c.value, Start: time.Now()})
		}
		for _, w := range f.history.acknowledgedSince(since) {
			if n := rows[change{w.Key, w.Value}]; w.Shard == publisher && w.End.Before(last.Start) {
				f.verdict.expect(rowsOnce, n == 1, "%s has %d rows for %v", p.Name, n, w)
			}
		}
	}
	return nil
}
