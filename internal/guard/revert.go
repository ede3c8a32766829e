package guard

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// memory is how replicas notice a machine that was reverted to a snapshot with
// its memory, which takes its witness back too (docs/protocol.md, rule 3). Each
// keeps what it has heard of the others, and shows it to them. Only the subject
// judges, against counts that never fall while it runs, so no late or repeated
// message can raise a false alarm.
type memory struct {
	// reached is the highest position that this process may have told anyone.
	reached shard.Position
	// heard has the latest run of each other member of the cohort.
	heard []mark
}

type mark struct {
	replica      string
	bootID, term uint64
	position     shard.Position
}

func (k mark) proto() *api.Mark {
	return &api.Mark{Replica: k.replica, BootId: k.bootID, Token: &api.Token{Term: k.term}, Position: k.position.Proto()}
}

func (m *memory) reach(position shard.Position) {
	if m.reached.Before(position) {
		m.reached = position
	}
}

func (m *memory) find(replica string) int {
	return slices.IndexFunc(m.heard, func(k mark) bool { return k.replica == replica })
}

func (m *memory) hear(k mark) {
	switch i := m.find(k.replica); {
	case i < 0:
		m.heard = append(m.heard, k)
	case m.heard[i].bootID != k.bootID || !k.position.Before(m.heard[i].position):
		m.heard[i] = k
	}
}

// beyond reports whether a replica has been heard of past a position.
func (m *memory) beyond(replica string, position shard.Position) bool {
	i := m.find(replica)
	return i >= 0 && position.Before(m.heard[i].position)
}

func (m *memory) keepCohort(record *api.Record) {
	m.heard = slices.DeleteFunc(m.heard, func(k mark) bool { return shard.Member(record, k.replica) == nil })
}

func (m *memory) marks() (marks []*api.Mark) {
	for _, k := range m.heard {
		marks = append(marks, k.proto())
	}
	return marks
}

func (m *memory) marksOf(replica string) []*api.Mark {
	if i := m.find(replica); i >= 0 {
		return []*api.Mark{m.heard[i].proto()}
	}
	return nil
}

func (g *Guard) ownMark() *api.Mark {
	return mark{g.id(), g.promise.GetBootId(), g.term(), g.memory.reached}.proto()
}

// learnMarks keeps what a primary has heard, so that it outlives the primary.
func (g *Guard) learnMarks(marks []*api.Mark) {
	for _, k := range marks {
		if id := k.GetReplica(); id != g.id() && shard.Member(g.record(), id) != nil {
			g.memory.hear(mark{id, k.GetBootId(), k.GetToken().GetTerm(), shard.PositionOf(k.GetPosition())})
		}
	}
}

// checkMarks looks for a mark of this run that it has not reached. It does not yield.
func (g *Guard) checkMarks(marks []*api.Mark) {
	for _, k := range marks {
		if k.GetReplica() != g.id() || k.GetBootId() != g.promise.GetBootId() {
			continue
		}
		g.memory.reach(g.witness.kept.position)
		if position := shard.PositionOf(k.GetPosition()); g.memory.reached.Before(position) {
			g.reverted("it has been heard of at " + position.String())
		} else if shard.CompareTokens(k.GetToken(), g.promise.GetToken()) > 0 {
			g.reverted("it has been heard to promise " + shard.FormatToken(k.GetToken()))
		}
	}
}

// checkVersion is checkMarks for the version of the status that a watcher has.
func (g *Guard) checkVersion(bootID, version uint64) {
	if bootID == g.promise.GetBootId() && version > g.version {
		g.reverted("an agent has a later status of it")
	}
}

// reverted makes this a new run that is known to have lost data. If it wrote the
// end of its own log, it may have written those positions twice, and no other
// log can be compared with it any more.
func (g *Guard) reverted(evidence string) {
	why := "the machine was reverted to a snapshot: " + evidence
	if !g.damaged && g.promotedTerm > 0 && g.engine.State().End.Term == g.promotedTerm {
		g.foundDamage(why)
		return
	}
	g.log.Error("data was lost", "why", why)
	g.startOver()
}

// stamp is one of them, as a follower keeps it. It is zero before the first.
type stamp struct{ number, nonce uint64 }

// stamps number a primary's answers to one follower, which sends the latest back.
// A position would not do, since a reverted primary's clients soon fill its log
// up again, with other entries.
type stamps struct {
	issued uint64
	nonces [8]uint64
}

func (s *stamps) issue(now time.Time, end uint64, into *api.Stamp) *api.Stamp {
	s.issued++
	// A reverted machine repeats its random numbers, but hardly its timing.
	nonce := uint64(now.UnixNano()) ^ end<<32
	s.nonces[s.issued%uint64(len(s.nonces))] = nonce
	into.Number, into.Nonce = s.issued, nonce
	return into
}

// explain reports whether a stamp, which may be absent, can be one of these.
func (s *stamps) explain(stamp *api.Stamp) bool {
	number, kept := stamp.GetNumber(), uint64(len(s.nonces))
	return number == 0 || number+kept <= s.issued || number <= s.issued && s.nonces[number%kept] == stamp.GetNonce()
}
