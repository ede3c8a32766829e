package main

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	slotInUse = "55006"
	// alertLimit is taken for "within a few seconds".
	alertLimit = 10 * time.Second
)

// publish restarts every server with wal_level=logical.
func (f *fleet) publish(ctx context.Context) error {
	replicas, err := f.ps(ctx, "replica")
	if err != nil {
		return err
	}
	for _, p := range replicas {
		if _, err := f.ask(ctx, p, "ALTER SYSTEM SET wal_level = logical"); err != nil {
			return err
		}
	}
	if err := errors.Join(f.inject(ctx, "kill replica"), f.recoverAll(ctx, "a restart")); err != nil {
		return err
	}
	return f.eachShard(func(_ int, shard string) error {
		_, err := f.askPrimary(ctx, shard, "CREATE PUBLICATION counters FOR TABLE counters")
		return err
	})
}

// slotCase starts with a subscriber that streams from a new slot on the primary.
type slotCase func(f *fleet, ctx context.Context, s *subscriber, primary, follower process) error

func subscribed(run slotCase) func(*fleet, context.Context) error {
	return func(f *fleet, ctx context.Context) error {
		return f.eachShard(func(i int, shard string) error {
			primary, followers, err := f.roles(ctx, shard)
			if err != nil {
				return err
			}
			s, err := f.subscribe(ctx, shard, "subscriber", 0)
			if err != nil {
				return err
			}
			err = run(f, ctx, s, primary, followers[i%2])
			return errors.Join(err, f.unsubscribe(ctx, s))
		})
	}
}

// unsubscribe drops the slot, which must end any alert.
func (f *fleet) unsubscribe(ctx context.Context, s *subscriber) error {
	s.stop()
	p, _, err := f.roles(ctx, s.shard)
	if err != nil {
		return err
	}
	err = await(ctx, time.Now(), func(ctx context.Context) error {
		_, err := f.ask(ctx, p, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '"+s.slot+"'")
		return err
	})
	if err == nil {
		f.expectFault(ctx, slotGone, p, "")
	}
	return err
}

func (f *fleet) expectFault(ctx context.Context, c claim, p process, name string) {
	ctx, cancel := context.WithTimeout(ctx, alertLimit)
	defer cancel()
	fault, _ := f.awaitFault(ctx, p, named(name))
	f.verdict.expect(c, fault.Name == name && ctx.Err() == nil, "%s should have the fault %q, and has %+v", p.Name, name, fault)
}

func (f *fleet) switchTo(ctx context.Context, p process) error {
	if _, err := f.run(ctx, "switchover", p.Shard, "--to", p.Name); err != nil {
		return err
	}
	return f.recover(ctx, p.Shard, "a switchover")
}

// keepPrimary also reads the synchronous standby's name at each start.
func (f *fleet) keepPrimary(ctx context.Context, s *subscriber, primary, _ process) error {
	const show = "SHOW synchronous_standby_names"
	for n := range 2 {
		if err := f.replaceFollower(ctx, s.shard, n); err != nil {
			return err
		}
		refusal, err := f.outcome(ctx, s)
		f.verdict.expect(slotKept, refusal == nil && err == nil, "%s: %v, %v", primary.Name, refusal, err)
	}
	// Neither term change restarts a server, so a standby shows what a start does.
	_, followers, err := f.roles(ctx, s.shard)
	if err != nil {
		return err
	}
	p := followers[0]
	for range 3 {
		name, err := f.ask(ctx, p, show)
		if err := errors.Join(err, f.inject(ctx, "kill "+p.Name), f.recover(ctx, s.shard, "a restart")); err != nil {
			return err
		}
		next, err := f.ask(ctx, p, show)
		f.verdict.expect(nameRandom, err == nil && next != name, "%s had %q, and has %q: %v", p.Name, name, next, err)
	}
	return nil
}

// moveAway replaces the primary in some way. The subscriber must go on, and the old primary must keep nothing of its slot.
func (f *fleet) moveAway(ctx context.Context, s *subscriber, old process, move func() error) error {
	if err := errors.Join(move(), f.recover(ctx, s.shard, "a new primary")); err != nil {
		return err
	}
	refusal, err := f.outcome(ctx, s)
	f.verdict.expect(slotFollows, refusal == nil && err == nil, "after %s: %v, %v", old.Name, refusal, err)
	// A replica that was kept down until its fault was stuck shows as recovering for 10 s.
	err = await(ctx, time.Now(), func(ctx context.Context) error {
		slots, err := f.ask(ctx, old, "SELECT count(*) FROM pg_replication_slots")
		fault, unknown := f.faultOf(ctx, old)
		if slots != "0" || fault.Name != "" {
			return fmt.Errorf("%s has %s slots and the fault %+v", old.Name, slots, fault)
		}
		return errors.Join(err, unknown)
	})
	f.verdict.expect(slotGone, err == nil, "%v", err)
	return nil
}

// leadAgain gives the primary back after a switchover. A vacuum meanwhile could take the row that
// says that the table was published, without which a server passes over its changes.
func leadAgain(vacuum bool) slotCase {
	return func(f *fleet, ctx context.Context, s *subscriber, primary, follower process) error {
		if err := f.moveAway(ctx, s, primary, func() error { return f.switchTo(ctx, follower) }); err != nil {
			return err
		}
		if vacuum {
			for _, sql := range []string{"ALTER PUBLICATION counters DROP TABLE counters; ALTER PUBLICATION counters ADD TABLE counters", "SELECT pg_sleep(0.5)", "VACUUM pg_publication_rel"} {
				if _, err := f.ask(ctx, follower, sql); err != nil {
					return err
				}
			}
		}
		return f.moveAway(ctx, s, follower, func() error { return f.switchTo(ctx, primary) })
	}
}

// loseTail fails over from a primary with commits that no standby has. Another subscriber has the name
// that is likeliest to be taken for the guard's, and acknowledges those commits.
func (f *fleet) loseTail(ctx context.Context, s *subscriber, primary, _ process) error {
	namesake, err := f.subscribe(ctx, s.shard, "cellmend_relay", 1<<20)
	if err != nil {
		return err
	}
	defer namesake.stop()
	state, err := f.ask(ctx, primary, "SELECT sync_state FROM pg_stat_replication JOIN pg_replication_slots ON pid = active_pid WHERE slot_name = '"+namesake.slot+"'")
	f.verdict.expect(nameRandom, state == "async", "on %s, a subscriber named cellmend_relay is %q: %v", primary.Name, state, err)
	err = f.moveAway(ctx, s, primary, func() error { return f.abandon(ctx, s.shard, "a closed connection") })
	if err := errors.Join(err, f.unsubscribe(ctx, namesake)); err != nil {
		return err
	}
	leader, _, err := f.roles(ctx, s.shard)
	if err != nil {
		return err
	}
	return f.moveAway(ctx, s, leader, func() error { return f.switchTo(ctx, primary) })
}

// copyName streams under the guard's own name, and acknowledges only what it was sent.
func (f *fleet) copyName(ctx context.Context) error {
	return f.eachShard(func(_ int, shard string) error {
		primary, _, err := f.roles(ctx, shard)
		if err != nil {
			return err
		}
		name, err := f.ask(ctx, primary, "SHOW synchronous_standby_names")
		if err != nil {
			return err
		}
		s, err := f.subscribe(ctx, shard, name, 0)
		if err != nil {
			return fmt.Errorf("as %s: %w", name, err)
		}
		f.expectFault(ctx, nameAlerted, primary, "database-alert")
		return f.unsubscribe(ctx, s)
	})
}
