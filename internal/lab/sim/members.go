package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// FirstMemberSeed is the first of the seeds in which stores' members come back on old disks. A simulated store has no members,
// so these play what comes of that: the store goes back to what a member that was away has, and its members mark it as doubted.
// In a third of the seeds the global store is an external one, which nobody marks.
const FirstMemberSeed = 3_000_000_000_000

// OlderMember follows a MemberAway, and is skipped if k disks have lost data already.
const (
	MemberAway    Action = "cut the cell off, with its member of the global store"
	OlderMember   Action = "cut the other cells' power, and boot one machine and its stores' members from an older disk"
	RebootMembers Action = "reboot most members of the global store and of the cell's"
)

// The states that they reach.
const (
	TermForgotten State = "a member's old disk took a committed term from the store"
	StoreDoubted  State = "a store doubted that had lost nothing"
)

func memberScenario(seed uint64) Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0x01dd15c))}
	g.Seed, g.Shape = seed, oneOf(g.Rand, Shape{Cohort: "abc", K: 1, Agents: 1}, g.shape(), g.shape())
	g.Shape.OtherShards, g.Shape.ExternalStore, g.Shape.NoOracle = 0, g.IntN(3) == 0, true
	at := time.Second + 20*(g.Shape.Latency+g.Shape.SyncTime)
	for range 1 + g.IntN(2) {
		if g.IntN(4) == 0 {
			g.termChange(at)
			g.add(Event{At: at, Aim: g.step(), Action: RebootMembers})
			g.add(Event{At: at + g.between(time.Millisecond, time.Second), Action: oneOf(g.Rand, Blackout, Reboot, CellOutage, RebootMembers), For: g.long()})
			at += g.long()
		}
		g.add(Event{At: at, Action: MemberAway, Target: oneOf(g.Rand, Primary, Primary, Follower), For: time.Minute})
		if g.IntN(2) == 0 {
			g.cause(at)
		}
		g.aimed(at, g.IntN(2))
		back := Event{At: at + g.between(time.Second, 5*time.Second), Action: OlderMember, For: g.long()}
		if g.IntN(4) == 0 {
			back.At, back.Aim = at, g.step()
		}
		g.add(back)
		g.aimed(back.At, g.IntN(2))
		at = back.At + back.For + g.between(100*time.Millisecond, 3*time.Second)
	}
	g.Storm = at
	g.Shape.Spares = slices.ContainsFunc(g.Events, func(e Event) bool { return e.Action == Replace || e.Action == DestroyHost })
	slices.SortStableFunc(g.Events, byTime)
	return g.Scenario
}

// awayMember is a cell that has been cut off since some images were taken.
type awayMember struct {
	cell *cell
	// backup is those images' place among the stores', and images how many each replica then had.
	backup  int
	images  map[*replica]int
	commits int
	rejoin  func()
	// outlived is set once the global store has been restored or emptied, after which its members refuse an older disk.
	outlived bool
}

func (s strike) onMembers() (undo func()) {
	switch c := s.r.machine.cell; {
	case s.Action == MemberAway && s.away == nil:
		s.takeImages()
		away := &awayMember{cell: c, backup: len(s.global.backups) - 1, images: map[*replica]int{}, commits: len(s.judge.commits), rejoin: s.cutCell(c, 0)}
		for _, r := range s.present() {
			away.images[r] = len(r.images)
		}
		s.away = away
		return func() { s.endAbsence(away) }
	case s.Action == OlderMember && s.away != nil:
		return s.bootOlderMember(s.away)
	case (s.Action == GlobalRestore || s.Action == GlobalEmpty) && s.away != nil:
		s.away.outlived = true
	case s.Action == RebootMembers:
		s.judge.reached(StoreDoubted)
		s.doubtGlobal()
		s.loseOrdersIn(c)
		c.store.Doubt()
	}
	return nil
}

func (f *fleet) endAbsence(away *awayMember) {
	if f.away == away {
		f.away = nil
		away.rejoin()
	}
}

func (s strike) doubtGlobal() {
	if !s.shape.ExternalStore {
		s.goingBack(map[*simShard]uint64{s.simShard: s.judge.lock})
		s.global.Doubt()
	}
}

// bootOlderMember leaves running nobody who remembers the store's later writes, unless its variant spares a cell.
func (s strike) bootOlderMember(away *awayMember) (undo func()) {
	defer s.endAbsence(away)
	others := slices.DeleteFunc(s.present(), func(r *replica) bool {
		return r.machine.cell == away.cell || r.machine.destroyed || away.images[r] == 0
	})
	if len(others) == 0 || away.outlived {
		return nil
	}
	s.r, s.Action = nth(others, s.Pick), OldMachine
	if !s.mayLose() {
		return nil
	}
	var restore []func()
	booted := s.r.machine.cell
	for i, c := range s.cells {
		if c != away.cell && c != booted && s.Variant != i {
			restore = append(restore, s.powerOffCell(c))
		}
	}
	for _, a := range booted.agents {
		a.process.Stop()
		defer a.start()
	}
	s.r.images = s.r.images[:away.images[s.r]]
	s.onMachine()
	s.loseOrdersIn(booted)
	booted.store.Rewind(booted.store.backups[away.backup].Snapshot)
	booted.store.Doubt()

	if len(s.judge.commits) > away.commits {
		s.judge.reached(TermForgotten)
	}
	old := s.global.backups[away.backup]
	s.goingBack(old.locks)
	s.global.Rewind(old.Snapshot)
	if s.doubtGlobal(); s.shape.ExternalStore {
		for term, holder := range s.judge.holders {
			s.judge.forgotten[termHolder{term, holder}] = true
		}
	}
	return func() {
		for _, back := range restore {
			back()
		}
	}
}

func (f *fleet) powerOffCell(c *cell) (undo func()) {
	storeBack := c.store.disable(silent)
	machines := slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return m.cell != c })
	for _, m := range machines {
		m.powerOff()
	}
	for _, a := range c.agents {
		a.process.Stop()
	}
	return func() {
		storeBack()
		for _, m := range machines {
			m.startHost()
		}
		for _, a := range c.agents {
			a.start()
		}
	}
}
