package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// waiver is the time in which a shard's writes may be lost, since an operator said so.
type waiver struct {
	shard  string
	waived []string
	// A survivor had all that was acknowledged before from. The waived replicas were down at to, and reseeded by back.
	from, to, back time.Time
}

func (w waiver) covers(e event) bool {
	return e.Shard == w.shard && e.End.After(w.from) && e.Start.Before(w.to)
}

// judgeWaivers checks that each waiver lost a tail of the writes. It returns the history with
// the lost writes' outcome unknown, and without the answers that showed them.
func judgeWaivers(v *verdict, events []event, waivers []waiver) []event {
	final := map[string]int64{}
	for _, e := range only(events, finalRead) {
		final[e.Key] = e.Value
	}
	events = slices.Clone(events)
	for _, w := range waivers {
		var kept, lost []event
		for i, e := range events {
			if e.Kind != acknowledged || !w.covers(e) {
				continue
			}
			if e.times(final[e.Key]) == 0 {
				lost, events[i].Kind = append(lost, e), unknown
			} else if e.End.Before(w.to) {
				// One that was answered later may have waited in a gateway for the next primary.
				kept = append(kept, e)
			}
		}
		for _, l := range lost {
			k, found := find(kept, func(k event) bool { return l.End.Before(k.Start) })
			v.expect(waiverLosesTail, !found, "%v was lost, and %v was not", l, k)
		}
		events = slices.DeleteFunc(events, func(e event) bool {
			stale := e.Kind == localRead && slices.Contains(w.waived, e.Via) && e.End.After(w.from) && e.Start.Before(w.back)
			return (stale || w.covers(e) && (e.Kind == read || e.Kind == localRead)) && !within(e.Value, final[e.Key])
		})
	}
	return events
}

// waiveNothing leaves one survivor with every write, after a reboot, and any other behind. No loss is excused.
func (f *fleet) waiveNothing(ctx context.Context) error {
	return f.eachShard(func(_ int, shard string) error {
		primary, followers, err := f.roles(ctx, shard)
		if err != nil {
			return err
		}
		ahead := followers[len(followers)-1]
		if err := f.writeWithout(ctx, shard, followers[:len(followers)-1]); err != nil {
			return err
		}
		if err := f.inject(ctx, "keep-down "+primary.Name, "power-loss "+ahead.Name); err != nil {
			return err
		}
		return f.acceptLoss(ctx, followers[0], followers[1:])
	})
}

// waiveTail loses the primary and the only follower with the last writes.
func (f *fleet) waiveTail(ctx context.Context) error {
	return f.eachShard(func(_ int, shard string) error {
		primary, followers, err := f.roles(ctx, shard)
		if err != nil {
			return err
		}
		gone, survivors := followers[0], followers[1:]
		drawn := f.history.given(shard, 0)
		had, err := f.written(ctx, shard, time.Now())
		if err != nil {
			return err
		}
		if err := await(ctx, had.Start, func(ctx context.Context) error { return f.follows(ctx, survivors[0], had) }); err != nil {
			return err
		}
		if err := f.writeWithout(ctx, shard, survivors); err != nil {
			return err
		}
		if err := f.inject(ctx, "keep-down "+gone.Name, "keep-down "+primary.Name); err != nil {
			return err
		}
		w := waiver{shard: shard, waived: []string{primary.Name, gone.Name}, from: had.Start, to: time.Now()}
		// The sequence loses its tail too, so it is held only to what the survivor had. Answers may still be arriving.
		sleep(ctx, 500*time.Millisecond)
		f.history.rewind(shard, drawn)
		err = f.acceptLoss(ctx, gone, survivors)
		w.back = time.Now()
		f.history.waive(w)
		return err
	})
}

// writeWithout keeps followers down, and lets a second of writes pass them by.
func (f *fleet) writeWithout(ctx context.Context, shard string, followers []process) error {
	for _, p := range followers {
		if err := f.inject(ctx, "keep-down "+p.Name); err != nil {
			return err
		}
	}
	sleep(ctx, time.Second)
	_, err := f.written(ctx, shard, time.Now())
	return err
}

// acceptLoss follows the runbook for a shard whose primary and one follower are gone, and then brings those back.
func (f *fleet) acceptLoss(ctx context.Context, gone process, survivors []process) error {
	shard := gone.Shard
	for _, p := range survivors {
		if err := f.inject(ctx, "heal "+p.Name); err != nil {
			return err
		}
	}
	if len(survivors) == 1 {
		if _, err := f.run(ctx, "replace", gone.Name); err != nil {
			return err
		}
	}
	f.expectDown(ctx, waiverNeeded, shard, "with two replicas gone")
	_, err := f.run(ctx, "failover", shard)
	f.verdict.expect(waiverNeeded, err != nil, "%s was failed over", shard)
	// The others may answer first, and make a write quorum without the one that is ahead.
	if err := f.inject(ctx, "delay --delay 100ms "+survivors[len(survivors)-1].Name); err != nil {
		return err
	}
	if _, err := f.run(ctx, "failover", shard, "--accept-data-loss", "--yes"); err != nil {
		return err
	}
	if err := f.expectWrite(ctx, failsOver, shard, "after a waiver"); err != nil {
		return err
	}
	if err := f.inject(ctx, "heal "+shard); err != nil {
		return err
	}
	err = await(ctx, time.Now(), func(ctx context.Context) error {
		_, followers, err := f.roles(ctx, shard)
		if err == nil && len(followers) != len(survivors)+1 {
			err = fmt.Errorf("%s has the followers %v", shard, followers)
		}
		// A waived replica follows as an observer for a moment before it is a member again.
		if out, failure := f.run(ctx, "status", shard); err == nil && bytes.Contains(out, []byte(" observer ")) {
			err = errors.Join(fmt.Errorf("%s has an observer", shard), failure)
		}
		return err
	})
	if err != nil {
		return err
	}
	return f.recover(ctx, shard, "a waiver")
}
