package sim

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
)

func TestAMemberThatMayHaveAdoptedDataIsReplacedAndGivenUpOnlyByAnOperator(t *testing.T) {
	t.Parallel()
	shape := spread("abc")
	shape.Spares, shape.Adopts = true, true
	passes(t, play(1, shape, true, func(sh *simShard) {
		s := story{sh, t}
		s.until(time.Second, "a1 runs", func() bool { return s.replica("a1").running() })
		s.replica("a1").machine.powerOff()
		s.run(time.Minute)
		s.expect(s.term() == 0, "the shard was founded without a1")
		s.cells[0].agents[0].command(func(a *agent.Agent) (*api.Repair, error) { return a.Replace("a1", operatorName) })
		s.run(time.Minute)
		s.expect(s.term() == 0, "the shard was founded while nobody could tell whether a1 had adopted data")
		spec := s.spec.CloneVT()
		spec.Revision, spec.GivenUp = spec.Revision+1, []string{"a1"}
		s.applySpec(spec)
		s.until(10*time.Second, "the shard serves", s.servesAfter(0))
	}))
}

func TestANewShardWaitsForAReplicaThatHasLeftItsCohort(t *testing.T) {
	t.Parallel()
	shape := spread("abcd")
	shape.Adopts = true
	passes(t, play(1, shape, true, func(sh *simShard) {
		s := story{sh, t}
		s.until(time.Second, "d1 runs", func() bool { return s.replica("d1").running() })
		s.replica("d1").machine.powerOff()
		spec := s.spec.CloneVT()
		spec.Revision, spec.Generation, spec.Cohort, spec.Outsiders = spec.Revision+1, spec.Generation+1, spec.Cohort[:3], spec.Cohort[3:]
		s.applySpec(spec)
		s.run(time.Minute)
		s.expect(s.term() == 0, "the shard was founded without a look at d1")
		spec = spec.CloneVT()
		spec.Revision, spec.Outsiders = spec.Revision+1, nil
		s.applySpec(spec)
		s.until(30*time.Second, "the shard serves", s.servesAfter(0))
	}))
}
