// Package revert notices a machine that was reverted to a snapshot with its memory, which takes its witness back too
// (docs/protocol.md, rule 3).
//
// Each replica keeps a mark of how far it has heard the others to have got, and shows it to them. Only the subject
// judges a mark, against counts that never fall while it runs, so no late or repeated message can raise a false alarm.
package revert

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/guard/promise"
	"cellmend/internal/shard"
)

// Owner is the guard as a Memory sees it.
type Owner interface {
	// Reverted says that this replica has been reverted. It does not yield.
	Reverted(evidence string)
}

// Memory is what one replica has heard of the others, and has told of itself. None of its methods yields.
type Memory struct {
	Promise *promise.Keeper
	Owner   Owner
	// reached is the highest position that this process may have told anyone.
	reached shard.Position
	// heard has the latest run of each other member of the cohort.
	heard []Mark
}

// Mark is how far one run of a replica was heard to have got.
type Mark struct {
	Replica      string
	BootID, Term uint64
	Position     shard.Position
}

func (k Mark) proto() *api.Mark {
	return &api.Mark{Replica: k.Replica, BootId: k.BootID, Token: &api.Token{Term: k.Term}, Position: k.Position.Proto()}
}

// Reach notes a position that this replica may tell others.
func (m *Memory) Reach(position shard.Position) {
	if m.reached.Before(position) {
		m.reached = position
	}
}

func (m *Memory) find(replica string) int {
	return slices.IndexFunc(m.heard, func(k Mark) bool { return k.Replica == replica })
}

// Hear notes a mark of another member, unless a later one of the same run is known.
func (m *Memory) Hear(k Mark) {
	switch i := m.find(k.Replica); {
	case i < 0:
		m.heard = append(m.heard, k)
	case m.heard[i].BootID != k.BootID || !k.Position.Before(m.heard[i].Position):
		m.heard[i] = k
	}
}

// Beyond reports whether a replica has been heard of past a position.
func (m *Memory) Beyond(replica string, position shard.Position) bool {
	i := m.find(replica)
	return i >= 0 && position.Before(m.heard[i].Position)
}

// KeepCohort forgets the replicas that have no place in a record.
func (m *Memory) KeepCohort(record *api.Record) {
	m.heard = slices.DeleteFunc(m.heard, func(k Mark) bool { return shard.Member(record, k.Replica) == nil })
}

// Marks lists all that has been heard.
func (m *Memory) Marks() (marks []*api.Mark) {
	for _, k := range m.heard {
		marks = append(marks, k.proto())
	}
	return marks
}

// MarksOf lists what has been heard of one replica.
func (m *Memory) MarksOf(replica string) []*api.Mark {
	if i := m.find(replica); i >= 0 {
		return []*api.Mark{m.heard[i].proto()}
	}
	return nil
}

// OwnMark is how far this run may have told others that it has got.
func (m *Memory) OwnMark() *api.Mark {
	return Mark{m.Promise.ID(), m.Promise.BootID(), m.Promise.Term(), m.reached}.proto()
}

// Learn keeps what a primary has heard, so that it outlives the primary.
func (m *Memory) Learn(marks []*api.Mark) {
	for _, k := range marks {
		if id := k.GetReplica(); id != m.Promise.ID() && shard.Member(m.Promise.Record(), id) != nil {
			m.Hear(Mark{id, k.GetBootId(), k.GetToken().GetTerm(), shard.PositionOf(k.GetPosition())})
		}
	}
}

// Check looks for a mark of this run that it has not reached.
func (m *Memory) Check(marks []*api.Mark) {
	for _, k := range marks {
		if k.GetReplica() != m.Promise.ID() {
			continue
		}
		if k.GetBootId() != m.Promise.BootID() {
			m.Promise.HearOfEarlierRun(shard.PositionOf(k.GetPosition()))
			continue
		}
		m.Reach(m.Promise.Witnessed())
		if position := shard.PositionOf(k.GetPosition()); m.reached.Before(position) {
			m.Owner.Reverted("it has been heard of at " + position.String())
		} else if shard.CompareTokens(k.GetToken(), m.Promise.Token()) > 0 {
			m.Owner.Reverted("it has been heard to promise " + shard.FormatToken(k.GetToken()))
		}
	}
}
