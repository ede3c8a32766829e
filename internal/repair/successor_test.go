package repair

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// settingsNet answers for replicas of which only c1 lacks a setting.
type settingsNet struct{}

func (settingsNet) Call(_ transport.Endpoint, request, answer transport.Message, _ time.Duration) error {
	unshared := new(api.Unshared)
	if request.(*api.StatusRequest).GetTarget().GetReplica() != "c1" {
		unshared.Settings = []string{"shared_buffers=1"}
	}
	answer.(*api.Status).Unshared = unshared
	return nil
}

func TestAPlannedMoveFallsBackOnNoMemberThatLacksASetting(t *testing.T) {
	turns := sched.NewReal()
	defer turns.Stop()
	record := &api.Record{Primary: "a1", Cohort: []*api.Member{{Id: "a1"}, {Id: "b1"}, {Id: "c1"}}}
	team, says := &Team{Cohort: record.GetCohort()}, &api.Status{Unshared: new(api.Unshared)}
	c := &termChange{
		Tools: &Tools{Sched: turns, Net: settingsNet{}, Timing: timing.Default()}, seen: Answers{"a1": says, "b1": says, "c1": says},
		plan: Plan{Record: record, Elective: true, ordered: true, Options: []Option{{Primary: "b1", Team: team}, {Primary: "c1", Team: team}, {Primary: "a1", Team: team}}},
	}
	var refusal error
	if err := turns.Enter(func() { refusal = c.checkUnshared(&api.Record{Primary: "b1"}) }); err != nil || refusal != nil {
		t.Fatal(err, refusal)
	}
	if !slices.EqualFunc(c.plan.Options, []string{"b1", "a1"}, func(o Option, id string) bool { return o.Primary == id }) {
		t.Errorf("the options are %v", c.plan.Options)
	}
}
