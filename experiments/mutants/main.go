// Command mutants takes each of the protocol's rules out in turn, and reports
// which checks notice. It builds with an overlay, so no source file changes.
//
// Run it from the repository's root:
//
//	experiments/run mutants -seeds 20000
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"cellmend/internal/lab/sim"
)

func main() {
	seeds := flag.Int("seeds", 5000, "generated scenarios to run on each mutant")
	from := flag.Uint64("from", 1, "the first seed")
	workers := flag.Int("workers", runtime.GOMAXPROCS(0), "scenarios to run at once")
	only := flag.String("only", "", "comma-separated names of the mutants to run; all by default")
	keep := flag.String("keep", "", "a directory in which to keep each mutant's cellmend, to replay its seeds")
	flag.Parse()
	if err := run(*from, *seeds, *workers, *only, *keep); err != nil {
		log.Fatal(err)
	}
}

func run(from uint64, seeds, workers int, only, dir string) (err error) {
	if dir == "" {
		if dir, err = os.MkdirTemp("", "mutants"); err != nil {
			return err
		}
		defer os.RemoveAll(dir)
	}
	fmt.Printf("| Mutant | Removes | Failing seeds of %d | First | Failing tests |\n| --- | --- | --- | --- | --- |\n", seeds)
	var survivors []string
	for _, m := range mutants() {
		if only != "" && !slices.Contains(strings.Split(only, ","), m.name) {
			continue
		}
		summary, tests, err := m.try(filepath.Join(dir, m.name), from, seeds, workers)
		if err != nil {
			return fmt.Errorf("%s: %w", m.name, err)
		}
		var checks []string
		for _, check := range slices.Sorted(maps.Keys(summary.FailedBy)) {
			checks = append(checks, fmt.Sprintf("%s: %d", check, summary.FailedBy[check]))
		}
		first := ""
		if summary.Failed > 0 {
			first = fmt.Sprint(summary.Failures[0].Seed)
		}
		fmt.Printf("| %s | %s | %s | %s | %s |\n", m.name, m.removes, strings.Join(checks, ", "), first, strings.Join(tests, ", "))
		if caught := summary.Failed > 0 || len(tests) > 0; caught != (len(m.edits) > 0) {
			survivors = append(survivors, m.name)
		}
	}
	if len(survivors) > 0 {
		return fmt.Errorf("these mutants passed, or failed with nothing removed: %s", strings.Join(survivors, ", "))
	}
	return nil
}

// sources returns the edited files by their paths under root.
func (m mutant) sources(root string) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range m.edits {
		if files[e.file] == "" {
			content, err := os.ReadFile(filepath.Join(root, e.file))
			if err != nil {
				return nil, err
			}
			files[e.file] = string(content)
		}
		if n := strings.Count(files[e.file], e.old); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once: update experiments/mutants/mutants.go", e.file, e.old, n)
		}
		files[e.file] = strings.Replace(files[e.file], e.old, e.new, 1)
	}
	return files, nil
}

// writeOverlay returns the flag that makes the go command build the mutant.
func (m mutant) writeOverlay(dir string) (string, error) {
	files, err := m.sources(".")
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, content := range files {
		replace[path] = filepath.Join(dir, strings.ReplaceAll(path, "/", "_"))
		if err := os.WriteFile(replace[path], []byte(content), 0o644); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return "-overlay=" + path, os.WriteFile(path, overlay, 0o644)
}

// try runs generated scenarios and scripted tests on the mutant.
func (m mutant) try(dir string, from uint64, seeds, workers int) (summary sim.Summary, tests []string, err error) {
	overlay, err := m.writeOverlay(dir)
	if err != nil {
		return summary, nil, err
	}
	program := filepath.Join(dir, "cellmend")
	if out, err := exec.Command("go", "build", overlay, "-o", program, "./cmd/cellmend-lab").CombinedOutput(); err != nil {
		return summary, nil, fmt.Errorf("%w: %s", err, out)
	}
	out, err := verdict(program, "simulate", "--json", fmt.Sprint("--from=", from), fmt.Sprint("--seeds=", seeds), fmt.Sprint("--workers=", workers))
	if err == nil {
		err = json.Unmarshal(out, &summary)
	}
	if err != nil {
		return summary, nil, err
	}
	out, err = verdict("go", "test", overlay, "-vet=off", "-timeout=3m", "-skip=TestGeneratedScenarios", "./internal/shard", "./internal/guard/...", "./internal/store", "./internal/repair", "./internal/lab/sim")
	if bytes.Contains(out, []byte("[build failed]")) {
		return summary, nil, fmt.Errorf("the tests don't build: %s", out)
	}
	// A scripted run of the simulation starts its message with the check that failed.
	for _, match := range regexp.MustCompile(`(?m)^--- FAIL: (\w+).*(?:\n\s+\S+: (P[1-5]):)?`).FindAllSubmatch(out, -1) {
		name := string(match[1])
		if len(match[2]) > 0 {
			name += fmt.Sprintf(" (%s)", match[2])
		}
		tests = append(tests, name)
	}
	return summary, tests, err
}

// verdict runs a program whose exit status 1 is a finding, not an error.
func verdict(name string, args ...string) ([]byte, error) {
	cmd := exec.Command(name, args...)
	cmd.Env = append(os.Environ(), "RAPID_NOFAILFILE=true") // a mutant's failures are not to be kept
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 {
		return out, nil
	}
	return out, err
}
