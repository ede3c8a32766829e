package bench

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/internal/lab/floor"
	"cellmend/internal/lab/history"
	"cellmend/internal/lab/labtest"
)

func table(t *testing.T, results []Result) string {
	t.Helper()
	var text strings.Builder
	if err := Print(&text, results); err != nil {
		t.Fatal(err)
	}
	return strings.Join(strings.Fields(text.String()), " ")
}

func TestARowSaysWhatItsFigureCannotBeReadWithout(t *testing.T) {
	goal := history.Bound{Name: "repair", Figure: "repairs.exited.p99_ms", AtMost: new(100.0), Floor: "setting"}
	costs := &floor.Costs{Sync: 500 * time.Microsecond, Trip: time.Millisecond}
	run := func(controller string, ms float64) Result {
		return Result{Drill: "one", Size: "small", Controller: controller, Verdict: passed, Costs: costs, Figures: []Figure{
			{Goal: goal, Met: ms <= 100, Measured: &ms, Value: &ms, Finished: history.Histogram{1000: 7}},
		}}
	}
	broken := Result{Drill: "one", Size: "small", Controller: "slow", Verdict: "failed", Unkept: []string{"P1 broken"}, Troubled: true, Figures: []Figure{
		{Goal: goal, Finished: history.Histogram{1000: 2}, Unfinished: 5},
	}}
	failed, crashed := run(Product, 10), run(Product, 10)
	failed.Verdict, crashed.Verdict, crashed.Figures = "failed", unjudged, []Figure{{Goal: goal}}
	for want, results := range map[string][]Result{
		"20 (10 to 30) n=7 met unfinished n=7 [5 of 7 unfinished; P1 broken; not run as written]": {run(Product, 30), run(Product, 10), run(Product, 20), broken},
		"20 (10 to 1,200) n=7 MISSED":                      {run(Product, 1200), run(Product, 10), run(Product, 20)},
		"10 n=7 [run failed] MISSED":                       {failed},
		"10 [run did not finish; from 1 of 2 runs] MISSED": {crashed, run(Product, 10)},
		"- 900 n=7": {run("slow", 900)},
	} {
		if got := table(t, results); !strings.HasSuffix(got, "repair one 5 ≤ 100 "+want) {
			t.Errorf("want %q at the end of %q", want, got)
		}
	}
	if !Passed([]Result{run(Product, 1200), broken}) || Passed([]Result{failed}) {
		t.Error("only a run of cellmend that does not pass may fail a bench")
	}
}

func TestPartsCoverEachRunOnceAndAreAboutEqual(t *testing.T) {
	o := Options{Drills: "../../../drills", Size: "one-machine", Runs: 3, Baseline: "bin/slow -x", BaselineRuns: 1, Parts: 1}
	names := func(o Options) (all []string, length time.Duration) {
		jobs, err := Plan(o)
		if err != nil {
			t.Fatal(err)
		}
		for _, job := range jobs {
			all, length = append(all, job.Name()), length+job.Length
		}
		return all, length
	}
	whole, total := names(o)
	var dealt []string
	for o.Parts = 5; o.Part < o.Parts; o.Part++ {
		part, length := names(o)
		if dealt = append(dealt, part...); length > total/5+time.Minute {
			t.Errorf("part %d takes %v of %v", o.Part, length, total)
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(dealt)), slices.Compact(slices.Sorted(slices.Values(whole)))) {
		t.Errorf("the parts have %v, and the whole has %v", dealt, whole)
	}
	if named, _ := names(Options{Drills: o.Drills, Size: "small", Rows: []string{"failover", "emptied"}, Runs: 1, Parts: 1}); len(named) != 2 {
		t.Errorf("a drill's name and a goal's word picked %v", named)
	}
	o.Rows = []string{"failover", "absent"}
	if _, err := Plan(o); err == nil || !strings.Contains(err.Error(), "absent") {
		t.Errorf("a row that no drill has gave %v", err)
	}
}

const tinyDrill = `
fleet: {cells: [{name: a}, {name: b}, {name: c}], global-store: [a], store-members: 1, agents: 1, shards: 3}
length: 2s
timeline: [{at: 200ms, do: set, target: {role: follower, shard: s0001}, label: one}]
goals:
  - {name: repair, figure: labels.one.repairs.max_ms, at-most: 30000, floor: setting}
  - {name: size, figure: replicas, at-most: 2, times: shards}
`

func TestABenchRunsARelativeBaselineAndResumes(t *testing.T) {
	programs := labtest.Programs(t)
	o := Options{
		Program: filepath.Join(programs, "cellmend"), Drills: t.TempDir(), Out: t.TempDir(), Work: t.TempDir(), Size: "small",
		Runs: 1, BaselineRuns: 1, Parts: 1, Progress: io.Discard,
		Baseline: "../" + filepath.Base(programs) + "/cellmend agent",
	}
	t.Chdir(t.TempDir()) // a sibling of programs, and not the lab's directory
	if err := os.WriteFile(filepath.Join(o.Drills, "tiny.yaml"), []byte(tinyDrill), 0o644); err != nil {
		t.Fatal(err)
	}
	bench := func() []Result {
		jobs, err := Plan(o)
		if err == nil {
			err = Run(t.Context(), o, jobs)
		}
		results, loadErr := Load(o.Out)
		if err != nil || loadErr != nil {
			t.Fatal(err, loadErr)
		}
		return results
	}
	results := bench()
	first := table(t, results)
	if rows := Rows(results); len(rows) != 2 || !rows[0].Met || rows[0].Samples["cellmend agent"][0].Count != 2 || !strings.HasSuffix(first, "size tiny - ≤ 2× 3× MISSED 3×") {
		t.Errorf("the table is %s", first)
	} else if sample := rows[0].Samples[Product][0]; sample.Floor == nil || *sample.Floor <= 0 {
		t.Errorf("the repair has no floor in %s", first)
	}
	o.Program = "absent"
	if again := table(t, bench()); again != first {
		t.Errorf("a resumed bench ran again: %s", again)
	}
}
