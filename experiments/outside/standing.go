package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

func standingSuite() suite {
	return suiteOf([]claim{standingRepairs, holdBinds, holdLasts},
		phase{"followers break just after their cells' stores have frozen", (*fleet).repairWithoutStores},
		phase{"holds are given while agents can't be told", (*fleet).holdUnheard})
}

// breakOneEach gives a follower of each shard a fault that the standing lock covers.
func (f *fleet) breakOneEach(ctx context.Context, followers []process) error {
	return each(followers, func(i int, p process) error {
		return f.inject(ctx, []string{"kill ", "set --setting apply --value no ", "set --setting source --value none "}[i]+p.Name)
	})
}

func (f *fleet) oneFollowerEach(ctx context.Context, n int) ([]process, error) {
	chosen := make([]process, len(f.shards))
	return chosen, f.eachShard(func(i int, shard string) error {
		_, followers, err := f.roles(ctx, shard)
		if err == nil {
			chosen[(i+n)%len(chosen)] = followers[n%2]
		}
		return err
	})
}

// repairWithoutStores shows that the standing lock is in use, without which the holds' rounds would prove little.
func (f *fleet) repairWithoutStores(ctx context.Context) error {
	sleep(ctx, 3*time.Second)
	followers, err := f.oneFollowerEach(ctx, 0)
	if err != nil {
		return err
	}
	if err := errors.Join(f.inject(ctx, "freeze cell-store global-store"), f.breakOneEach(ctx, followers)); err != nil {
		return err
	}
	return each(followers, func(_ int, p process) error {
		w, err := f.written(ctx, p.Shard, time.Now())
		if err == nil {
			err = await(ctx, time.Now(), func(ctx context.Context) error { return f.follows(ctx, p, w) })
		}
		f.verdict.expect(standingRepairs, err == nil, "%v", err)
		return nil
	})
}

// holdRound has faults for before a hold and for after it. Followers break between the two, or with early before the hold.
type holdRound struct {
	before, after []string
	early         bool
}

func (f *fleet) holdUnheard(ctx context.Context) error {
	first, second := agentsNumbered(1), agentsNumbered(2)
	// A deaf agent still reaches its replicas.
	deaf := func(n, other int) string {
		return fmt.Sprintf("partition b-agent%[1]d c-agent%[1]d --peers cell-store,global-store,a/agent,b-agent%[2]d,c-agent%[2]d", n, other)
	}
	// A cell whose store and agents have lost the hold must learn it from the others.
	forgetting := func(cell string) holdRound {
		store, agents := cell+"/cell-store", cell+"/agent"
		return holdRound{before: []string{"store-backup " + store}, after: []string{"kill global-store " + agents, "store-restore " + store, "start " + agents}}
	}
	for n, round := range []holdRound{
		{},
		{before: []string{"hold agent --delay 1500ms"}, early: true},
		// Each cell's two agents take turns, since either may be a shard's first. They wake with no store to ask.
		{before: []string{"freeze " + first}, after: []string{"freeze cell-store global-store " + second, "thaw " + first}},
		{before: []string{"kill global-store", "freeze " + second}, after: []string{"freeze cell-store " + first, "thaw " + second}},
		{before: []string{deaf(1, 2)}},
		{before: []string{deaf(2, 1)}},
		{before: []string{"freeze cell-store"}},
		{before: []string{"freeze global-store a/cell-store b/agent"}, after: []string{"thaw b/agent"}},
		forgetting("a"), forgetting("b"), forgetting("c"),
	} {
		if err := f.holdThrough(ctx, n, round); err != nil {
			return fmt.Errorf("%v: %w", round, err)
		}
	}
	return nil
}

func (f *fleet) holdThrough(ctx context.Context, n int, round holdRound) error {
	followers, err := f.oneFollowerEach(ctx, n)
	if err != nil {
		return err
	}
	if err := f.inject(ctx, round.before...); err != nil {
		return err
	}
	if round.early {
		if err := f.breakOneEach(ctx, followers); err != nil {
			return err
		}
	}
	began := time.Now()
	out, err := f.run(ctx, "hold", "fleet", "--reason", "a test")
	// The cells that such a hold does not bind are named, and left out below.
	if err != nil && !strings.Contains(err.Error(), "the hold stands") {
		return err
	}
	from := time.Now()
	f.notef("    %v: %.1f s, %q", round.before, from.Sub(began).Seconds(), out)
	if !round.early {
		err = f.breakOneEach(ctx, followers)
	}
	if err := errors.Join(err, f.inject(ctx, round.after...)); err != nil {
		return err
	}
	sleep(ctx, 2*time.Second)
	_, missed, _ := strings.Cut(string(out), "COULD NOT REACH")
	missed, _, _ = strings.Cut(missed, "\n")
	for _, p := range followers {
		if slices.Contains(strings.FieldsFunc(missed, func(r rune) bool { return r < 'a' || r > 'z' }), p.Cell) {
			continue
		}
		if !round.early {
			tryCtx, cancel := context.WithTimeout(ctx, time.Second)
			db := f.open(p.Addr)
			f.verdict.expect(holdBinds, db.following(tryCtx) != nil, "%s was repaired: %v", p.Name, round)
			db.close()
			cancel()
		}
		f.held[p.Name] = append(f.held[p.Name], outage{from, time.Now()})
	}
	if err := f.inject(ctx, "heal fleet"); err != nil {
		return err
	}
	err = await(ctx, time.Now(), func(context.Context) error {
		_, err := f.run(ctx, "release", "fleet")
		return err
	})
	err = errors.Join(err, f.recoverAll(ctx, "a hold"))
	f.verdict.expect(holdLasts, err == nil, "after its hold: %v", err)
	// Agents need a moment to take their standing locks again.
	sleep(ctx, 1500*time.Millisecond)
	return err
}

// judgeHolds looks in a trail for a change that arrived while a hold was in force.
func (f *fleet) judgeHolds(trail []act) {
	for _, a := range trail {
		if a.Act == actBoot || a.Act == actFollow || a.Act == actPromote {
			continue
		}
		for _, held := range f.held[a.Identity.Replica] {
			f.verdict.expect(holdBinds, !held.covers(time.Unix(0, a.Asked)), "%+v, held from %v", a, held.from)
		}
	}
}
