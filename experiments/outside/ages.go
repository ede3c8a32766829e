package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// ageFaults keeps a follower down until its fault is stuck, lets it run for a moment, and kills it again.
func (f *fleet) ageFaults(ctx context.Context) error {
	return f.duringOutage(ctx, "freeze", func() error {
		return f.eachShard(func(i int, shard string) error {
			_, followers, err := f.roles(ctx, shard)
			if err != nil {
				return err
			}
			// This is the one that failReseeds left alone.
			return f.ageFault(ctx, followers[1-i%2])
		})
	})
}

func (f *fleet) ageFault(ctx context.Context, p process) error {
	if err := f.inject(ctx, "keep-down "+p.Name); err != nil {
		return err
	}
	first, err := f.awaitFault(ctx, p, func(fault openFault) bool { return fault.Stuck })
	if err != nil {
		return err
	}
	// The back-off grows meanwhile.
	sleep(ctx, 8*time.Second)
	if err := f.recover(ctx, p.Shard, "a stuck fault"); err != nil {
		return err
	}
	f.expectAge(ctx, p, first, 2*time.Second)
	if err := f.inject(ctx, "kill "+p.Name); err != nil {
		return err
	}
	took, err := f.catchesUp(ctx, p)
	f.verdict.expect(repaired, err == nil, "killed while recovering: %v", err)
	f.verdict.expect(backoffEnds, err == nil && took < 3*time.Second, "%s, after %v: %v", p.Name, took, err)
	f.notef("    %s, killed while recovering: %.1f s", p.Name, took.Seconds())
	f.expectAge(ctx, p, first, 7*time.Second)
	f.expectFault(ctx, ageEnds, p, "")
	// Each of its two agents must have seen it healthy.
	sleep(ctx, 3*time.Second)
	began := time.Now()
	if err := f.inject(ctx, "keep-down "+p.Name); err != nil {
		return err
	}
	next, err := f.awaitFault(ctx, p, func(fault openFault) bool { return fault.Name != "" })
	f.verdict.expect(ageEnds, err == nil && next.Since >= began.UnixMilli(), "%+v came after %+v: %v", next, first, err)
	return f.inject(ctx, "heal "+p.Name)
}

// expectAge watches a fault for a while. Two agents each count for themselves, and either may be shown.
func (f *fleet) expectAge(ctx context.Context, p process, first openFault, span time.Duration) {
	for end := time.Now().Add(span); time.Now().Before(end) && sleep(ctx, 200*time.Millisecond); {
		fault, err := f.faultOf(ctx, p)
		counted := fault.Agent != first.Agent || fault.Attempts >= first.Attempts
		f.verdict.expect(ageKept, fault.Name != "" && fault.Since < first.Since+1000 && counted, "%+v came after %+v: %v", fault, first, err)
	}
}

// failReseeds damages a follower's disk, and makes its copies fail for a while.
func (f *fleet) failReseeds(ctx context.Context) error {
	return f.eachShard(func(i int, shard string) error {
		primary, followers, err := f.roles(ctx, shard)
		if err != nil {
			return err
		}
		p, began := followers[i%2], time.Now()
		cause := "no space"
		if f.postgres {
			cause, err = "unreadable", f.spoilSources(ctx, p, primary, followers[1-i%2])
		} else {
			err = f.fillDuringCopy(ctx, p)
		}
		if err != nil {
			return err
		}
		during, err := f.attempts(ctx, p, began)
		if err != nil {
			return err
		}
		during = slices.DeleteFunc(during, func(a attempt) bool { return a.Fault != "disk-lost" })
		f.verdict.expect(reseedRecorded, slices.ContainsFunc(during, func(a attempt) bool { return strings.Contains(a.Error, cause) }), "%s lacks %q in %+v", p.Name, cause, during)
		for _, a := range during {
			f.verdict.expect(reseedRecorded, a.Error != "", "no copy to %s could succeed: %+v", p.Name, a)
		}
		for _, source := range append(followers, primary) {
			if err := os.RemoveAll(unreadable(source)); err != nil {
				return err
			}
		}
		if err := f.recover(ctx, shard, "failed reseeds"); err != nil {
			return err
		}
		err = await(ctx, time.Now(), func(ctx context.Context) error {
			all, err := f.attempts(ctx, p, began)
			if !slices.ContainsFunc(all, func(a attempt) bool { return a.Fault == "disk-lost" && a.Error == "" }) {
				return errors.Join(errors.New("the copy that succeeded has no entry"), err)
			}
			return nil
		})
		f.verdict.expect(reseedRecorded, err == nil, "%s: %v", p.Name, err)
		return nil
	})
}

func unreadable(p process) string {
	return filepath.Join(p.DataDir, "postgres/current/data/unreadable")
}

// spoilSources gives each source a file that pg_basebackup can't read.
func (f *fleet) spoilSources(ctx context.Context, p process, sources ...process) error {
	for _, source := range sources {
		if err := os.WriteFile(unreadable(source), nil, 0); err != nil {
			return err
		}
	}
	if err := f.inject(ctx, "disk-empty "+p.Name); err != nil {
		return err
	}
	first, err := f.awaitFault(ctx, p, func(fault openFault) bool { return fault.Name == "disk-lost" || fault.Name == "reseeding" })
	f.expectAge(ctx, p, first, 6*time.Second)
	return err
}

// fillDuringCopy slows a copy, and fills the disk under it.
func (f *fleet) fillDuringCopy(ctx context.Context, p process) error {
	if err := f.inject(ctx, "disk-slow --delay 700ms "+p.Name, "disk-corrupt "+p.Name); err != nil {
		return err
	}
	first, err := f.awaitFault(ctx, p, named("reseeding"))
	if err := errors.Join(err, f.inject(ctx, "disk-full "+p.Name)); err != nil {
		return err
	}
	f.expectAge(ctx, p, first, 6*time.Second)
	return nil
}
