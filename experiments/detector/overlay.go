package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// The detectors are the product's with some failover-after, one with a heartbeat for
// each pair of machines, and the rules of package delay.
func detectors() []string {
	return []string{"1s", "200ms", "500ms", "2s", machines, "Mean", "Peak", "Patient"}
}

const machines = "Machines"

// patches maps files under internal to pairs of a text and its replacement.
func patches(rule string) map[string][][2]string {
	imports := func(name string) [2]string {
		return [2]string{`"cellmend/api"`, `"cellmend/api"` + "\n\"cellmend/experiments/detector/" + name + `"`}
	}
	if after, err := time.ParseDuration(rule); err == nil {
		return map[string][][2]string{"lab/sim/shard.go": {{"ReplaceAfterMs:", fmt.Sprintf("FailoverAfterMs: %d, ReplaceAfterMs:", after.Milliseconds())}}}
	}
	if rule == machines {
		return map[string][][2]string{
			// A stream's own heartbeat is left to find a single process that has stopped.
			"timing/guard.go": {
				{"Heartbeat() time.Duration { return t.pace() * 2 / 5", "Heartbeat() time.Duration { return 2 * time.Second"},
				{"return min(t.pace()/5, t.policy.Pause/10)", "return t.Heartbeat()"},
				{"return t.Heartbeat() * 3 / 2", "return t.Heartbeat()"},
			},
			"guard/change.go": {{"// adopt takes", `func (g *Guard) MachineLate(host string) {
				if record := g.promise.Record(); shard.Primary(record).GetHost() == host { g.detector.Suspect(record) }
			}
			// adopt takes`}},
			"lab/sim/machine.go": {imports("liveness"), {"h.Register(mux)", `h.Register(mux)
				f.net.Listen(liveness.Endpoint(m.name), p, liveness.Serve(p))
				for _, other := range f.machines {
					if other == m { continue }
					p.Go(func() { liveness.Watch(p, f.net.Dial(p, m.peer()), other.name, func() {
						for _, r := range m.placed() {
							if g := r.guard; g != nil { r.process.Go(func() { g.MachineLate(other.name) }) }
						}
					}) })
				}`}},
		}
	}
	return map[string][][2]string{
		"guard/detector/detector.go": {
			imports("delay"),
			{"type Detector struct {", "type Detector struct {\ndelays delay.Estimate"},
			{"c.verdict, d.Forewarned()", "c.verdict, d.Forewarned()\nif err == nil { d.delays.Answered(now, record.GetTerm(), made.Wait) }"},
		},
		"guard/detector/suspicion.go": {
			imports("delay"),
			{"return d.Timing, min(", "return timing.Default().Guard(d.delays.Allow(delay." + rule + ", d.Timing.FailoverAfter())), min("},
		},
	}
}

// writeOverlay writes what builds a detector into the repository at root, and
// adds the trials to its simulation. It returns the go command's flag.
func writeOverlay(root, dir, rule string) (string, error) {
	replace := map[string]string{
		filepath.Join(root, "internal/lab/sim/trials_test.go"): filepath.Join(root, "experiments/detector/testdata/trials_test.go"),
		// With this file hidden, the detectors belong to the product's module, which can then import them.
		filepath.Join(root, "experiments/go.mod"): "",
	}
	for name, pairs := range patches(rule) {
		original := filepath.Join(root, "internal", name)
		content, err := os.ReadFile(original)
		if err != nil {
			return "", err
		}
		text := string(content)
		for _, pair := range pairs {
			if strings.Count(text, pair[0]) != 1 {
				return "", fmt.Errorf("%s must have %q once: update experiments/detector/overlay.go", original, pair[0])
			}
			text = strings.Replace(text, pair[0], pair[1], 1)
		}
		replace[original] = filepath.Join(dir, strings.ReplaceAll(name, "/", "-"))
		if err := os.WriteFile(replace[original], []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(struct{ Replace map[string]string }{replace})
	if err != nil {
		return "", err
	}
	return "-overlay=" + filepath.Join(dir, "overlay.json"), os.WriteFile(filepath.Join(dir, "overlay.json"), encoded, 0o644)
}
