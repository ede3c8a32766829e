// Command outside checks cellmend's promises as a user would see them. It imports
// nothing of the project: it drives a lab through the cellmend command, talks to the
// databases with go-redis and pgx, and reads the global store with etcd's client.
//
//	make build && go run ./experiments/outside -engine simdb
//	make build && go run ./experiments/outside -engine postgres -suite operator
//
// It exits 0 only if every claim was tested and held. A failed run keeps its
// directory, with the lab's logs and what the clients saw.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"
)

// runLimit ends a run that hangs. Each claim has a limit of its own.
const runLimit = 5 * time.Minute

type options struct {
	engine, suite, program, from, parent, inside string
	seed                                         uint64
	keep                                         bool
}

func main() {
	var o options
	flag.StringVar(&o.engine, "engine", "simdb", "simdb or postgres")
	flag.StringVar(&o.suite, "suite", "promises", suiteNames)
	flag.StringVar(&o.from, "from", "", "for mixed and laggard, the directory of an earlier build's programs")
	flag.StringVar(&o.program, "cellmend", "bin/cellmend", "the program to check")
	flag.StringVar(&o.parent, "dir", "", "the directory to make the lab's own in (default /dev/shm, or /var/tmp for a suite that needs a disk)")
	flag.StringVar(&o.inside, "inside", "", "the lab whose network this runs in (set by the program itself)")
	flag.Uint64Var(&o.seed, "seed", 1, "the seed of the random faults")
	flag.BoolVar(&o.keep, "keep", false, "keep the directory even if the run passes")
	flag.Parse()

	run := withLab
	if o.inside != "" {
		run = check
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "outside:", err)
		os.Exit(1)
	}
}

// withLab starts an isolated lab, and runs this program again on its network.
func withLab(ctx context.Context, o options) (err error) {
	ctx, cancel := context.WithTimeout(ctx, runLimit)
	defer cancel()
	s, err := suiteFor(o)
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	program, err := filepath.Abs(o.program)
	if err != nil {
		return err
	}
	parent := "/dev/shm"
	if s.onDisk {
		parent = "/var/tmp"
	}
	dir, err := os.MkdirTemp(cmp.Or(o.parent, parent), "outside-")
	if err != nil {
		return err
	}
	l := lab{program, dir}
	starter := l
	if s.mixed {
		if o.from, err = filepath.Abs(o.from); err != nil {
			return err
		}
		l.program, starter.program = filepath.Join(o.from, "cellmend"), filepath.Join(installed(dir), "cellmend")
		defer os.RemoveAll(installed(dir))
		if err := install(o.from, installed(dir)); err != nil {
			return err
		}
	}
	defer func() {
		_, down := l.lab(context.WithoutCancel(ctx), "down")
		if err = errors.Join(err, down); err == nil && !o.keep {
			err = os.RemoveAll(dir)
		} else {
			fmt.Println("The logs and history.jsonl are in", dir)
		}
	}()
	err = onProcessors(s.processors, false, func() error {
		shape := []string{"--engine", o.engine, "--cells", s.cells, "--shards", fmt.Sprint(s.shards), "--replicas", s.replicas}
		if o.engine == "postgres" {
			shape = append(shape, "--set", "cellmend.expendable=unlogged") // one of the ways to draw from a sequence needs such a table
		}
		_, err := starter.lab(ctx, "up", append(shape, "--isolated", "--detach")...)
		return err
	})
	if err != nil {
		return err
	}
	if s.processors > 0 {
		go func() {
			for ok := true; ok; ok = sleep(ctx, time.Second) {
				_ = l.widen(ctx) // the next turn tries again
			}
		}()
	}
	inner := exec.CommandContext(ctx, l.program, "lab", "exec", "--dir", dir, "--",
		self, "-inside", dir, "-cellmend", program, "-engine", o.engine, "-suite", o.suite, "-from", o.from, "-seed", fmt.Sprint(o.seed))
	inner.Stdout, inner.Stderr = os.Stdout, os.Stderr
	inner.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	inner.Cancel = func() error { return syscall.Kill(-inner.Process.Pid, syscall.SIGKILL) }
	if err := errors.Join(onProcessors(s.processors, true, inner.Run), ctx.Err()); err != nil || !s.onDisk {
		return err
	}
	return l.expectDirect(ctx)
}

// check runs the faults under load, and judges what was recorded.
func check(ctx context.Context, o options) error {
	s, err := suiteFor(o)
	if err != nil {
		return err
	}
	l := lab{o.program, o.inside}
	if s.mixed {
		l.program = filepath.Join(o.from, "cellmend")
	}
	password, err := l.password()
	if err != nil {
		return err
	}
	v := newVerdict()
	f := &fleet{
		lab: l, shards: shardNames(s.shards), pause: s.pause, postgres: o.engine == "postgres", calm: s.calm, user: "postgres", password: password,
		seed: o.seed, verdict: v, history: newHistory(), held: map[string][]outage{}, began: time.Now(),
	}
	f.mix = mix{earlier: o.from, later: filepath.Dir(o.program), installed: installed(o.inside)}
	loadCtx, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	if err := f.createTables(ctx); err != nil {
		return err
	}
	if s.prepare != nil {
		if err := s.prepare(f, ctx); err != nil {
			return err
		}
	}
	f.clients.Go(func() { f.load(loadCtx, shardNames(s.shards)) })
	err = f.runPhases(ctx, s.phases)
	stopLoad()
	f.clients.Wait()
	if err == nil {
		err = f.readBack(ctx)
	}
	err = errors.Join(err, f.history.save(filepath.Join(l.dir, "history.jsonl")), f.draws.save(filepath.Join(l.dir, "draws.jsonl")), f.judgeTrails())
	if repeated := judgeDraws(v, f.draws.draws); len(repeated) > 0 {
		fmt.Println("Values given out again, by how they were first heard:", repeated)
	}
	var readLag time.Duration
	if f.postgres {
		readLag = postgresReadLag
	}
	judgeHistory(v, judgeWaivers(v, f.history.events, f.history.waivers), f.outages, readLag)
	return errors.Join(err, v.report(os.Stdout, s.claims))
}
