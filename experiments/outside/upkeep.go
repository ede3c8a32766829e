package main

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"
)

// removable is how many more shards a PostgreSQL lab gets, to be removed.
const removable = 3

func upkeepSuite(postgres bool) suite {
	if !postgres {
		return suiteOf([]claim{drainsExclude}, phase{"cells are drained at once", (*fleet).raceDrains})
	}
	s := suiteOf([]claim{drainsExclude, removedStops},
		phase{"shards are removed under their writers", (*fleet).removeShards},
		phase{"cells are drained at once", (*fleet).raceDrains})
	s.shards, s.replicas = usualShards+removable, "18"
	return s
}

// raceDrains drains all three cells at once. A cohort of three can spare one.
func (f *fleet) raceDrains(ctx context.Context) error {
	cells := []string{"a", "b", "c"}
	for _, fault := range []string{"", "", "freeze a/cell-store", "kill b/cell-store", "", "store-slow global-store --delay 100ms"} {
		if fault != "" {
			if err := f.inject(ctx, fault); err != nil {
				return err
			}
		}
		refusals := make([]error, len(cells))
		var drained []string
		_ = each(cells, func(i int, cell string) error {
			_, refusals[i] = f.run(ctx, "drain", cell)
			return nil
		})
		for i, cell := range cells {
			if refusals[i] == nil {
				drained = append(drained, cell)
			}
		}
		f.notef("    %q: %v drained", fault, drained)
		f.verdict.expect(drainsExclude, len(drained) <= 1, "with %q, %v were drained", fault, drained)
		if err := f.recoverAll(ctx, "drains"); err != nil {
			return err
		}
		for _, cell := range drained {
			if _, err := f.run(ctx, "undrain", cell); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeShards removes a healthy shard, and two that agents can't wholly reach while their clients can.
func (f *fleet) removeShards(ctx context.Context) error {
	leaving := f.shards[usualShards:]
	f.shards = f.shards[:usualShards]
	unreachable := []string{"", "PRIMARY", "PRIMARY FIRST"}
	return each(leaving, func(i int, shard string) error {
		if _, err := f.written(ctx, shard, time.Now()); err != nil {
			return err
		}
		if i > 0 {
			if err := f.injectByRole(ctx, shard, "partition "+unreachable[i]+" --peers agent"); err != nil {
				return err
			}
		}
		_, err := f.run(ctx, "remove", shard, "--yes", "--timeout", "15s")
		if err != nil {
			f.notef("    %v", err)
			// Only the last may be refused, and it must then go on taking writes.
			if !strings.Contains(unreachable[i], "FIRST") {
				return err
			}
			if err := errors.Join(f.expectWrite(ctx, removedStops, shard, "a refused removal"), f.recover(ctx, shard, "a refused removal")); err != nil {
				return err
			}
			if _, err := f.run(ctx, "remove", shard, "--yes"); err != nil {
				return err
			}
		}
		removed := time.Now()
		sleep(ctx, 4*time.Second)
		late := slices.DeleteFunc(f.history.acknowledgedSince(removed), func(e event) bool { return e.Shard != shard })
		f.verdict.expect(removedStops, len(late) == 0, "%v", late)
		return nil
	})
}
