package report

import (
	"strings"
	"testing"
	"time"

	"cellmend/internal/lab/check"
	"cellmend/internal/lab/history"
)

func TestAHistorysTextStaysText(t *testing.T) {
	const hostile = "</title></pre><script>alert(1)</script>\x1b[2J"
	times := &check.Times{Count: 2, Unfinished: 1, Finished: history.Histogram{1000: 1}}
	s := &check.Summary{
		Drill: hostile, About: hostile, Verdict: "failed", Promises: map[string]*check.Promise{}, Notes: []string{hostile},
		Repairs: map[string]*check.Times{hostile: times}, Goals: []check.Judged{{Bound: history.Bound{Name: hostile}}},
	}
	for _, name := range check.PromiseNames() {
		s.Promises[name] = &check.Promise{Held: true}
	}
	s.Promises["P3"] = &check.Promise{Violations: 1, Findings: []history.Finding{{Text: hostile, Evidence: []string{"the late follow"}}}}
	s.Timeline.Faults.Sample = []check.Span{{To: time.Second, Text: hostile}}
	s.Timeline.Rate.Add(0, history.Writes{Acknowledged: 1})

	curve := check.Curve{Points: []float64{0}}
	s.Footprint = map[string]*check.Footprint{check.AllKinds: {Seconds: []float64{1}, MemoryMB: curve}, hostile: {MemoryMB: curve}}

	var page, text strings.Builder
	if err := HTML(&page, s); err != nil {
		t.Fatal(err)
	}
	if err := Text(&text, s); err != nil {
		t.Fatal(err)
	}
	for _, unwanted := range []string{"<script", "ZgotmplZ", "NaN", "src=", "href="} {
		if strings.Contains(page.String(), unwanted) {
			t.Errorf("the page has %q", unwanted)
		}
	}
	if strings.Contains(text.String(), "\x1b") {
		t.Error("the text has an escape sequence")
	}
	for _, report := range []string{page.String(), text.String()} {
		if !strings.Contains(report, "BROKEN") || !strings.Contains(report, "the late follow") {
			t.Errorf("the broken promise is not shown:\n%s", report)
		}
	}
}
