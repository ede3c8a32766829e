package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"cellmend/client"
	"cellmend/internal/lab"
)

// built is the mode that runs the given programs as they are, to compare two builds. It counts no syncs.
const built = "built"

type comparison struct {
	programs         string
	shards, replicas int
	rates            []int
	span             time.Duration
}

func compare(ctx context.Context, args []string) (err error) {
	var c comparison
	flags := flag.NewFlagSet("syncs", flag.ExitOnError)
	flags.StringVar(&c.programs, "programs", "bin", "the directory with cellmend and simdb")
	flags.IntVar(&c.shards, "shards", 15, "shards")
	flags.IntVar(&c.replicas, "replicas", 50, "replicas in all")
	flags.DurationVar(&c.span, "for", 5*time.Second, "how long each rate is offered")
	rates := flags.String("rates", "1650,20000", "writes a second to offer, spread evenly over the shards")
	modes := flags.String("modes", "own,shared,growing,unsynced", "the ways to sync, in the order to run them")
	_ = flags.Parse(args) // it exits on an error
	for text := range strings.SplitSeq(*rates, ",") {
		rate, err := strconv.Atoi(text)
		if err != nil || rate < 0 {
			return fmt.Errorf("%q is not a rate", text)
		}
		c.rates = append(c.rates, rate)
	}
	if c.programs, err = filepath.Abs(c.programs); err != nil {
		return err
	}
	fmt.Println("mode      offered/s   acked/s  failed  p50 ms  p99 ms  syncs/write  switches/write  CPU µs/write  cores")
	for mode := range strings.SplitSeq(*modes, ",") {
		if !slices.Contains([]string{own, shared, growing, untuned, unsynced, built}, mode) {
			return fmt.Errorf("there is no mode %q", mode)
		}
		if err := c.run(ctx, mode); err != nil {
			return fmt.Errorf("%s: %w", mode, err)
		}
	}
	return nil
}

func (c comparison) run(ctx context.Context, mode string) error {
	dir, err := os.MkdirTemp("", "syncs")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	self, err := os.Executable()
	// A copy, since cellmend looks for simdb beside its own real file.
	cellmend, readErr := os.ReadFile(filepath.Join(c.programs, "cellmend"))
	err = errors.Join(err, readErr, os.Symlink(self, filepath.Join(dir, "simdb")),
		os.WriteFile(filepath.Join(dir, "cellmend"), cellmend, 0o700),
		os.Setenv(modeEnv, mode), os.Setenv(dirEnv, dir), os.Setenv(programsEnv, c.programs))
	if err != nil {
		return err
	}
	var m meter
	if m.syncs, err = sharedCounter(dir); err != nil {
		return err
	}
	if mode == shared {
		journal, err := startJournal(self)
		if err != nil {
			return err
		}
		defer func() { _, _ = journal.Process.Kill(), journal.Wait() }()
		m.pids = append(m.pids, journal.Process.Pid)
	}
	topology, err := lab.Uniform(4, c.shards, c.replicas)
	if err != nil {
		return err
	}
	programs := dir
	if mode == built {
		programs = c.programs
	}
	l, err := lab.Up(ctx, lab.Options{Dir: filepath.Join(dir, "lab"), Topology: topology, Programs: programs})
	if err != nil {
		return err
	}
	return errors.Join(c.measure(ctx, mode, l, m), l.Down())
}

func startJournal(self string) (*exec.Cmd, error) {
	journal := exec.Command(self, "journal")
	journal.Stderr, journal.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	ready, err := journal.StdoutPipe()
	if err == nil {
		err = journal.Start()
	}
	if err == nil {
		_, err = io.Copy(io.Discard, ready)
	}
	return journal, err
}

func (c comparison) measure(ctx context.Context, mode string, l *lab.Lab, m meter) error {
	replicas, err := l.Processes(ctx, "replica")
	if err != nil {
		return err
	}
	for _, p := range replicas {
		m.pids = append(m.pids, p.PID)
	}
	options, err := client.LoadOptions(l.ConfigPath(), "")
	if err != nil {
		return err
	}
	fleet, err := client.New(ctx, options)
	if err != nil {
		return err
	}
	defer fleet.Close()
	offer(ctx, fleet, 10*c.shards, time.Second) // connects
	for _, rate := range c.rates {
		switches, start, cpu, syncs := m.switches(), time.Now(), m.cpu(), m.syncs.Load()
		latencies, failed := offer(ctx, fleet, rate, c.span)
		took, acked := time.Since(start), float64(len(latencies))
		cpu, syncs, switches = m.cpu()-cpu, m.syncs.Load()-syncs, m.switches()-switches
		fmt.Printf("%-9s %9d %9.0f %7d %7.2f %7.2f %12.2f %15.1f %13.0f %6.3f\n", mode, rate, acked/took.Seconds(), failed,
			quantileMs(latencies, 0.5), quantileMs(latencies, 0.99), float64(syncs)/acked, float64(switches)/acked,
			float64(cpu.Microseconds())/acked, cpu.Seconds()/took.Seconds())
	}
	return ctx.Err()
}
