package drill

import (
	"testing"

	"cellmend/internal/lab/labtest"
)

func TestAMachineThatLosesHalfItsTimeCostsNoPromiseAndNoFailover(t *testing.T) {
	const text = tinyFleet + `
length: 6s
timeline:
  - {at: 500ms, for: 4s, do: steal, take: 50%, delay: 60ms, target: {kind: machine, cell: a}, as: sick}
  - {at: 1s, until: 4s, per-second: 3, do: set, target: {role: follower, within: sick}, label: sick}
expect:
  - {figure: labels.sick.wall.count, at-least: 1}
  # A write that meets a burst waits for its end, so this shows that there were some.
  - {figure: writes.latency.max_ms, at-least: 30}
`
	o := options(t, labtest.Programs(t))
	if err := parsed(t, text, Overrides{}).Run(t.Context(), o); err != nil {
		t.Fatal(err)
	}
	if s := judge(t, o.Out); !s.Passed {
		t.Errorf("problems: %v; expectations: %v; P1: %v", s.Problems, s.Expectations, s.Promises["P1"])
	}
}
