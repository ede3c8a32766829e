package released_test

import (
	"testing"

	"cellmend/internal/lab/bench"
	"cellmend/internal/lab/check"
)

func TestDrillIsJudgedAsBefore(t *testing.T) { eachRelease(t, drillIsJudgedAsBefore) }

func drillIsJudgedAsBefore(t *testing.T, r release, dir string) {
	s, err := check.Dirs(dir + "/drill")
	if err != nil {
		t.Fatal(err)
	}
	expect(t, "the verdict, faults, failovers and writes", r.drillVerdict, s.Verdict, s.Faults, s.Failovers, s.Writes.Acknowledged)
	expect(t, "the events judged", r.drillEvents,
		s.Promises["P1"].Checked, s.Promises["P2"].Checked, s.Promises["P3"].Checked, s.Promises["P4"].Checked, s.Promises["P5"].Checked)
}

func TestBenchResultIsLoaded(t *testing.T) { eachRelease(t, benchResultIsLoaded) }

func benchResultIsLoaded(t *testing.T, _ release, dir string) {
	results, err := bench.Load(dir + "/bench")
	if err != nil || len(results) != 1 || len(results[0].Figures) != 1 {
		t.Fatalf("it gave %+v, with %v", results, err)
	}
	figure := results[0].Figures[0]
	expect(t, "the result", "sample-small-cellmend-1 passed true 1", results[0].Name(), results[0].Verdict, figure.Met, len(figure.Finished))
}
