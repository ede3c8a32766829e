package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

func programNames() []string { return []string{"cellmend", "simdb", "cellmend-postgres"} }

// installed is where a lab's programs are. It is not beside the lab, since that file system may not run programs.
func installed(labDir string) string {
	return filepath.Join(os.TempDir(), filepath.Base(labDir)+"-programs")
}

// install copies the earlier programs to a directory, from which a lab then starts.
func install(from, dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for _, name := range programNames() {
		program, err := os.ReadFile(filepath.Join(from, name))
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(dir, name), program, 0o755); err != nil {
			return err
		}
	}
	return nil
}

// upgrade replaces each installed program with a script, which starts the new one for a process whose arguments match a pattern.
func (f *fleet) upgrade(patterns string) error {
	for _, name := range programNames() {
		path := filepath.Join(f.mix.installed, name)
		script := fmt.Sprintf("#!/bin/sh\ncase \"$PWD $*\" in %s) exec '%s/%s' \"$@\";; esac\nexec '%s/%s' \"$@\"\n", patterns, f.mix.later, name, f.mix.earlier, name)
		if err := errors.Join(os.WriteFile(path+".new", []byte(script), 0o755), os.Rename(path+".new", path)); err != nil {
			return err
		}
	}
	return nil
}

// mix is the directories of two builds, and the one that a lab starts its processes from.
type mix struct{ earlier, later, installed string }

// upgradeCells restarts the last of some cells on the new programs, a process at a time.
func upgradeCells(cells ...string) func(*fleet, context.Context) error {
	return func(f *fleet, ctx context.Context) error {
		var patterns []string
		for i, cell := range cells {
			patterns = append(patterns, fmt.Sprintf("*%[1]s-host*|*%[1]s-agent*|*%[1]s-store*|*%[1]s-gateway*|*global-%[2]d*", cell, i+1))
		}
		if err := f.upgrade(strings.Join(patterns, "|")); err != nil {
			return err
		}
		rows, err := f.ps(ctx, cells[len(cells)-1])
		if err != nil {
			return err
		}
		for _, p := range rows {
			if err := errors.Join(f.inject(ctx, "kill "+p.Name), f.recoverAll(ctx, "an upgrade")); err != nil {
				return err
			}
		}
		if rows, err = f.ps(ctx, "replica", "agent", "host"); err != nil {
			return err
		}
		for _, p := range rows {
			command, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.PID))
			program, _, _ := strings.Cut(string(command), "\x00")
			upgraded := filepath.Dir(program) == f.mix.later
			f.verdict.expect(buildsMix, err == nil && upgraded == (p.Cell <= cells[len(cells)-1]), "%s runs %s: %v", p.Name, program, err)
		}
		return nil
	}
}

// changeTerms deals the kinds of term change to the shards, so that each shard has half of them.
func (f *fleet) changeTerms(ctx context.Context) error {
	return f.eachShard(func(i int, shard string) error {
		changes := termChanges()
		for n := range len(changes) / 2 {
			m := changes[(3*i+n)%len(changes)]
			err := errors.Join(m.make(f, ctx, shard), f.recover(ctx, shard, m.name))
			if f.verdict.expect(buildsMix, err == nil, "%s, %s: %v", shard, m.name, err); err != nil {
				return err
			}
		}
		return nil
	})
}

// missTerms keeps cell c's replicas, which run the earlier build, down during a term change that keeps a primary of the later one.
func (f *fleet) missTerms(ctx context.Context) error {
	return f.eachShard(func(_ int, shard string) error {
		rows, err := f.ps(ctx, shard)
		if err != nil {
			return err
		}
		in := map[string]process{}
		for _, p := range rows {
			in[p.Cell] = p
		}
		primary, _, err := f.roles(ctx, shard)
		if err == nil && primary.Cell != "a" {
			_, err = f.run(ctx, "switchover", shard, "--to", in["a"].Name)
		}
		if err := errors.Join(err, f.recover(ctx, shard, "a switchover"), f.inject(ctx, "keep-down "+in["c"].Name)); err != nil {
			return err
		}
		if _, err := f.run(ctx, "replace", in["b"].Name); err != nil {
			return err
		}
		if err := f.retired(ctx, in["b"]); err != nil {
			return err
		}
		err = f.recover(ctx, shard, "a term that an earlier build missed")
		f.verdict.expect(buildsMix, err == nil, "%v", err)
		return err
	})
}
