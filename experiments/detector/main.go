// Command detector compares the guard's failure detector, at several settings, with
// one that has a heartbeat for each pair of machines, and with ones that adapt to
// the delays that a follower has seen. It builds each with an overlay, so no
// source file changes. Run it from the repository's root:
//
//	experiments/run detector -seeds 200                        # in the simulation
//	experiments/run detector -seeds 0 -runs 3 -only 1s,Peak    # in drills, side by side
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	seeds := flag.Int("seeds", 200, "runs of each trial in the simulation")
	runs := flag.Int("runs", 0, "runs of each drill on real processes")
	only := flag.String("only", strings.Join(detectors(), ","), "the detectors to compare")
	drills := flag.String("drills", "frozen,pauses,overload", "the drills to run, from experiments/detector/drills")
	flag.Parse()
	if err := run(strings.Split(*only, ","), strings.Split(*drills, ","), *seeds, *runs); err != nil {
		log.Fatal(err)
	}
}

func run(rules, drills []string, seeds, runs int) error {
	work, err := os.MkdirTemp("", "detector")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	err = sideBySide(rules, func(rule string) ([]byte, error) {
		if !slices.Contains(detectors(), rule) {
			return nil, fmt.Errorf("the detectors are %v", detectors())
		}
		if _, err := time.ParseDuration(rule); runs > 0 && rule != "1s" && (err == nil || rule == machines) {
			return nil, errors.New("it runs only in the simulation")
		}
		return buildAndSimulate(filepath.Join(work, rule), rule, seeds, runs > 0)
	})
	for seed := 1; seed <= runs; seed++ {
		for _, name := range drills {
			if err == nil {
				err = sideBySide(rules, func(rule string) ([]byte, error) { return drill(filepath.Join(work, rule), name, seed) })
			}
		}
	}
	return err
}

// sideBySide does a job for all the detectors at once, and prints their lines in order.
func sideBySide(rules []string, job func(rule string) ([]byte, error)) error {
	outputs := make([][]byte, len(rules))
	var jobs errgroup.Group
	for i, rule := range rules {
		jobs.Go(func() (err error) {
			if outputs[i], err = job(rule); err != nil {
				return fmt.Errorf("%s: %w", rule, err)
			}
			return nil
		})
	}
	err := jobs.Wait()
	for i, rule := range rules {
		for line := range bytes.Lines(outputs[i]) {
			fmt.Printf("%-8s %s", rule, line)
		}
	}
	return err
}

func buildAndSimulate(dir, rule string, seeds int, programs bool) ([]byte, error) {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return nil, err
	}
	overlay, err := writeOverlay(".", dir, rule)
	if err != nil {
		return nil, err
	}
	if programs {
		if out, err := exec.Command("go", "build", overlay, "-o", dir, "./cmd/cellmend", "./cmd/cellmend-lab", "./cmd/simdb").CombinedOutput(); err != nil {
			return out, err
		}
	}
	if seeds == 0 {
		return nil, nil
	}
	trials := filepath.Join(dir, "trials")
	if out, err := exec.Command("go", "test", overlay, "-vet=off", "-c", "-o", trials, "./internal/lab/sim").CombinedOutput(); err != nil {
		return out, err
	}
	return exec.Command(trials, "-test.run=^TestDetectorTrials$", fmt.Sprint("-trial-seeds=", seeds)).CombinedOutput()
}

// summary is the part of a drill's that judges a detector.
type summary struct {
	Verdict   string
	Failovers int
	Promises  map[string]struct{ Violations int }
	Writes    struct{ Acknowledged, Failed int }
	Labels    map[string]struct{ Outages json.RawMessage }
}

// drill reports one run. A drill that fails is a finding, and only one with no summary is an error.
func drill(dir, name string, seed int) ([]byte, error) {
	out := filepath.Join(dir, "out")
	defer os.RemoveAll(out)
	cmd := exec.Command(filepath.Join(dir, "cellmend"), "drill", filepath.Join("experiments/detector/drills", name+".yaml"),
		"--json", "--out", out, fmt.Sprint("--seed=", seed))
	var progress, outages bytes.Buffer
	cmd.Stderr = &progress
	printed, err := cmd.Output()
	var s summary
	if json.Unmarshal(printed, &s) != nil || s.Verdict == "" {
		return progress.Bytes(), fmt.Errorf("the drill %s gave no summary: %w", name, err)
	}
	violations := 0
	for _, promise := range s.Promises {
		violations += promise.Violations
	}
	_ = json.Compact(&outages, s.Labels["frozen"].Outages) // only one drill has any
	load, _ := os.ReadFile("/proc/loadavg")                // it is only a remark
	return fmt.Appendf(nil, "%s, seed %d, load %.5s: %s, %d violations, %d failovers, %d writes acknowledged, %d failed %s\n",
		name, seed, load, s.Verdict, violations, s.Failovers, s.Writes.Acknowledged, s.Writes.Failed, &outages), nil
}
