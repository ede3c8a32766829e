// Package bench runs the drills that state goals, and tabulates them.
//
// Each run is a process of its own, since one that partitions needs its own
// network. Each leaves a Result in a file, and the table is made from those
// alone, so a bench can be resumed, or split over machines and gathered.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"cellmend/internal/lab"
	"cellmend/internal/lab/check"
	"cellmend/internal/lab/drill"
	"cellmend/internal/lab/floor"
	"cellmend/internal/lab/history"
)

// Options say what to run.
type Options struct {
	// Program is cellmend, and Drills the directory of drill files.
	Program, Drills string
	// Out gets the results, histories and reports, and Work the labs. Both must exist.
	Out, Work string
	Size      string
	// Rows picks drills by their names, or else by part of a goal's. Empty picks all
	// that run on simdb, which need nothing installed.
	Rows []string
	// Runs of cellmend, and BaselineRuns of Baseline, have the seeds from Seed on.
	Runs, BaselineRuns int
	Seed               uint64
	// Baseline is a command to run in place of the agents, for comparison.
	Baseline string
	// From is a directory of another build's programs. Each of cellmend's runs is followed by the same on those.
	From string
	// Part, from 0, is which of Parts shares of the runs to take.
	Part, Parts int
	Progress    io.Writer
}

// Job is one run of one drill.
type Job struct {
	Result
	Length time.Duration
	file   string
	// With neither agent nor from, it is a run of cellmend itself.
	agent, from string
}

// Plan returns this part's runs, with every drill's first before any second.
func Plan(o Options) ([]Job, error) {
	files, err := filepath.Glob(filepath.Join(o.Drills, "*.yaml"))
	if err != nil {
		return nil, err
	}
	var jobs []Job
	unused := slices.Clone(o.Rows)
	for _, file := range files {
		d, err := drill.Read(file, drill.Overrides{Size: o.Size})
		if err != nil {
			return nil, err
		}
		picks := func(row string) bool {
			byWord := !slices.Contains(files, filepath.Join(o.Drills, row+".yaml"))
			return slices.ContainsFunc(d.Outline().Goals, func(goal history.Bound) bool { return row == d.Name || byWord && strings.Contains(goal.Name, row) })
		}
		if slices.ContainsFunc(o.Rows, picks) || len(o.Rows) == 0 && d.Topology.Engine == lab.Simdb && picks(d.Name) {
			jobs = append(jobs, o.runsOf(file, d)...)
		}
		unused = slices.DeleteFunc(unused, picks)
	}
	if len(unused) > 0 {
		return nil, fmt.Errorf("no drill in %s has a goal at the %s size that matches %q", o.Drills, o.Size, unused)
	}
	if len(jobs) == 0 {
		return nil, fmt.Errorf("there is nothing to run: no runs were asked for, or %s has no drill with goals", o.Drills)
	}
	jobs = share(jobs, o.Part, o.Parts)
	slices.SortFunc(jobs, func(a, b Job) int {
		return cmp.Or(cmp.Compare(a.Seed, b.Seed), cmp.Compare(a.agent, b.agent), cmp.Compare(a.Drill, b.Drill), cmp.Compare(a.from, b.from))
	})
	return jobs, nil
}

func (o Options) runsOf(file string, d *drill.Drill) (jobs []Job) {
	add := func(runs int, controller, agent, from string) {
		for n := range runs {
			result := Result{Drill: d.Name, Size: d.Size, Seed: o.Seed + uint64(n), Controller: controller}
			for _, goal := range d.Outline().Goals {
				result.Figures = append(result.Figures, Figure{Goal: goal})
			}
			jobs = append(jobs, Job{Result: result, Length: d.Length, file: file, agent: agent, from: from})
		}
	}
	add(o.Runs, Product, "", "")
	if o.From != "" && !d.Topology.Packed {
		add(o.Runs, Earlier, "", o.From)
	}
	if words := strings.Fields(o.Baseline); len(words) > 0 {
		words[0] = filepath.Base(words[0])
		add(o.BaselineRuns, strings.Join(words, " "), o.Baseline, "")
	}
	return jobs
}

// share deals the jobs out, the longest first and each to the part with the least so far.
func share(jobs []Job, part, parts int) (own []Job) {
	slices.SortStableFunc(jobs, func(a, b Job) int { return cmp.Compare(b.Length, a.Length) })
	dealt := make([]time.Duration, min(parts, len(jobs)))
	for _, job := range jobs {
		to := slices.Index(dealt, slices.Min(dealt))
		if dealt[to] += job.Length; to == part {
			own = append(own, job)
		}
	}
	return own
}

// Run runs the jobs one after another, except those that Out has a verdict on.
func Run(ctx context.Context, o Options, jobs []Job) error {
	for i, job := range jobs {
		fmt.Fprintf(o.Progress, "%d of %d, %s: ", i+1, len(jobs), job.Name())
		path := filepath.Join(o.Out, job.Name()+resultSuffix)
		result, err := load(path)
		if errors.Is(err, os.ErrNotExist) || err == nil && result.Verdict == unjudged {
			if result, err = o.run(ctx, job); err == nil {
				err = result.save(path)
			}
		}
		if err != nil {
			fmt.Fprintln(o.Progress, "stopped")
			return err
		}
		fmt.Fprintf(o.Progress, "%s, in %.0f s\n", result.outcome(), result.Seconds)
	}
	return nil
}

func (o Options) run(ctx context.Context, job Job) (Result, error) {
	result, out := job.Result, filepath.Join(o.Out, job.Name())
	log, err := os.Create(out + ".log")
	if err != nil {
		return result, err
	}
	defer log.Close()
	costs, err := floor.Measure(ctx, o.Work, filepath.Join(filepath.Dir(o.Program), "simdb"))
	if err != nil {
		return result, err
	}
	result.Costs = &costs
	work, err := os.MkdirTemp(o.Work, job.Name()+"-lab-")
	if err != nil {
		return result, err
	}
	cmd := exec.CommandContext(ctx, o.Program, "drill", job.file, "--size", job.Size, "--seed", fmt.Sprint(job.Seed),
		"--agent", job.agent, "--from", job.from, "--out", out, "--work", work, "--json")
	cmd.Stderr, cmd.Cancel = log, func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	var printed []byte
	err = result.meter(func() { printed, _ = cmd.Output() }) // a drill that fails still prints its summary
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return result, errors.Join(err, os.RemoveAll(work))
	}
	result.Verdict, result.Reasons = unjudged, []string{"see " + log.Name()}
	if len(printed) > 0 {
		summary, err := check.Dirs(out) // the printed one has no distributions
		if err = errors.Join(err, os.WriteFile(filepath.Join(out, "summary.json"), printed, 0o644)); err != nil {
			return result, err
		}
		result.judge(summary)
	}
	if result.Verdict == passed || result.Verdict != unjudged && job.Controller != Product {
		err = os.RemoveAll(work)
	}
	return result, err
}
