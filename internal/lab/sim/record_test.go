package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/repair"
	"cellmend/internal/store"
)

func TestTermChangeKeepsRecordFieldsOfALaterVersion(t *testing.T) {
	later := protowire.AppendString(protowire.AppendTag(nil, 1000, protowire.BytesType), "from a later version")
	tell(t, spread("abc"), func(s story) {
		// A later agent commits a term, and dies before it announces it.
		a := s.agents[1]
		s.world.Do(a.process, func() {
			lock, err := a.agent.Global.Reserve(store.Claim{Shard: firstShard, Record: s.judge.newest()})
			if s.expect(err == nil, "%v", err); err != nil {
				return
			}
			defer lock.Release()
			next := s.judge.newest().CloneVT()
			next.Term = lock.Term()
			next.ProtoReflect().SetUnknown(later)
			s.expect(lock.Commit(next) == nil, "the commit failed")
		})
		term := s.term()
		s.run(time.Second)
		s.hit(Kill, "a1", 0)
		s.until(10*time.Second, "a failover", s.servesAfter(term))
		s.expect(bytes.Equal(s.judge.newest().ProtoReflect().GetUnknown(), later), "term %d dropped the field", s.term())
	})
}

func TestWaiverCanNameTheLostCellOfAnExposedShard(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		for _, action := range []Action{GlobalRestore, KillAgents, PowerOff} {
			s.hit(action, "a1", 0)
		}
		s.hit(CellOutage, "a1", silent)
		s.run(15 * time.Second)
		s.expect(len(s.judge.commits) == 1, "a term was committed, though cell a's store could list no replica")

		s.cells[1].agents[0].command(func(a *agent.Agent) (*api.Repair, error) {
			seen, err := a.Inspect(firstShard)
			s.expect(err == nil && slices.Contains(seen.GetAwaited(), "a"), "the shard waits for %v: %v", seen.GetAwaited(), err)
			return a.Failover(firstShard, operatorName, &repair.Waiver{Term: 1, Replicas: seen.GetAwaited()})
		})
		s.until(20*time.Second, "the waiver brings the shard back", s.servesAfter(1))
		s.mustWrite()
	})
}
