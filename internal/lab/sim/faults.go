package sim

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"cellmend/internal/disk"
)

// Action is a kind of fault or command.
type Action string

// The actions.
const (
	Kill         Action = "kill"
	Restart      Action = "restart at once"
	Pause        Action = "pause"
	Misconfigure Action = "change a setting"
	StallDisk    Action = "stall the disk"
	FillDisk     Action = "fill the disk"

	// These lose data, and are skipped if k disks have lost some already.
	EmptyDisk   Action = "restart with an empty disk"
	SwapDisk    Action = "swap the disk while it runs"
	OldDisk     Action = "restart with an old disk"
	CorruptDisk Action = "restart with a corrupt disk"
	OldMachine  Action = "roll the whole machine back"
	DestroyHost Action = "destroy the machine"

	PowerOff  Action = "cut the power"
	Reboot    Action = "reboot"
	RebootAll Action = "reboot every follower"
	KillHost  Action = "kill the host"
	PauseHost Action = "pause the host"

	KillAgent  Action = "kill the agent"
	PauseAgent Action = "pause the agent"
	CutAgent   Action = "cut the agent from the stores"
	StepClock  Action = "step the agent's clock"

	Isolate    Action = "cut the machine off"
	CutAgents  Action = "cut the machine from the agents"
	DeafenCell Action = "cut the cell from other cells' agents, and its agents from all outside"
	CutLink    Action = "cut the machine from one other"
	CutCell    Action = "cut the cell off"
	BadNetwork Action = "lose, repeat and hold up packets"

	// These act on the packet of the event's Aim.
	Delay  Action = "deliver it late"
	Repeat Action = "deliver it again later"
	Drop   Action = "lose it"

	GlobalOutage  Action = "disable the global store"
	GlobalRestore Action = "restore the global store"
	GlobalEmpty   Action = "empty the global store"
	LateWrite     Action = "hold up the agent's next request to the global store"
	CellOutage    Action = "disable the cell's store"
	CellRestore   Action = "restore or empty the cell's store"

	Switchover   Action = "switch over"
	Failover     Action = "fail over"
	ChangePolicy Action = "change the policy"
	ChangeCohort Action = "change the cohort"
	Replace      Action = "replace"
	AcceptLoss   Action = "fail over, accepting data loss"
	Hold         Action = "hold repairs"
	Drain        Action = "drain"
	ChangeMode   Action = "change the mode"
)

// Variants of Misconfigure.
const (
	fetchOff = iota
	applyOff
	ackOff
	writable
	noSource
	wrongSource
)

func (a Action) onPacket() bool { return a == Delay || a == Repeat || a == Drop }

func (a Action) goesBack() bool {
	return slices.Contains([]Action{SwapDisk, OldDisk, OldMachine, GlobalRestore, CellRestore, ForgetOrders, MemberAway}, a)
}

func (a Action) losesData() bool {
	return slices.Contains([]Action{EmptyDisk, SwapDisk, OldDisk, CorruptDisk, OldMachine, DestroyHost}, a) || a.losesToken()
}

// strike is an event with its targets found.
type strike struct {
	Event
	*simShard
	r *replica
	a *agentNode
}

func nth[T any](items []T, n int) T { return items[n%len(items)] }

// backward picks the latest of some images most often.
func backward[T any](images []T, variant int) T {
	return images[max(len(images)-1-max(variant%6-3, 0), 0)]
}

// inject carries an event out. The names are those that its moment concerns, if any.
func (sh *simShard) inject(e Event, agentName, replicaID string) {
	s := strike{Event: e, simShard: sh, r: sh.primary()}
	if followers := sh.followers(); e.Target != Primary && len(followers) > 0 {
		s.r = nth(followers, e.Pick)
	}
	if e.Target == Involved {
		s.r = cmp.Or(sh.replica(replicaID), s.r)
	}
	s.a = nth(s.r.machine.cell.agents, e.Pick)
	if i := slices.IndexFunc(sh.agents, func(a *agentNode) bool { return a.name == agentName }); i >= 0 && e.Target == Involved {
		s.a = sh.agents[i]
	}
	s.land()
}

// land does the harm, and sets the time of its undoing.
func (s strike) land() {
	f, e := s.fleet, s.Event
	if s.r.machine.destroyed || s.r.retired || e.Action.onPacket() || e.Action.losesData() && !s.mayLose() {
		return
	}
	s.judge.notef("FAULT %s (variant %d, %s): replica %s, agent %s", e.Action, e.Variant, e.length(), s.r.id(), s.a.name)
	f.newFault()
	var heal func()
	f.disturb(func() {
		for _, kind := range []func() func(){s.onReplica, s.onDisk, s.onData, s.onMachine, s.onAgent, s.onNetwork, s.onStore, s.onEveryStore, s.asOperator, s.asAilment, s.onLinks, s.onControl, s.onProcessors, s.onRegion, s.asBreaker, s.asCrash, s.onMembers} {
			if undo := kind(); undo != nil {
				heal = undo
			}
		}
	})
	undo := sync.OnceFunc(func() { f.disturb(heal) })
	switch {
	case heal == nil:
	case e.Stands:
		f.standing = append(f.standing, undo)
	default:
		f.undo = append(f.undo, undo)
		f.world.After(e.For, undo)
	}
}

// mayLose keeps to the protocol's assumption, that at most k disks have lost
// anything at one time.
func (s strike) mayLose() bool {
	// These would lose the other shards' data too, which no one keeps count of.
	wholeMachine := len(s.shards) > 1 && (s.Action == OldMachine || s.Action == DestroyHost || s.Action == WipeHost)
	if wholeMachine || s.Action.goesBack() && len(s.r.images) == 0 || (s.Action == DestroyHost || s.Action.losesToken()) && !s.canSpare() {
		return false
	}
	if !s.r.stillLost() && s.lostDisks() >= s.tolerated {
		return false
	}
	s.r.lost, s.r.everLost, s.r.lostIn = true, true, s.r.status().GetBootId()
	if s.r.swappedEarly = s.Action == SwapDisk && s.r.running() && s.r.guard == nil; s.r.swappedEarly {
		s.judge.reached(SwappedAtStart)
	}
	return true
}

func (sh *simShard) lostDisks() (n int) {
	for _, r := range sh.replicas {
		if r.stillLost() {
			n++
		}
	}
	return n
}

// canSpare reports whether the shard could go on without the replica, with no operator.
func (s strike) canSpare() bool {
	record, cells := s.judge.newest(), ""
	for _, m := range record.GetCohort() {
		if other := s.replica(m.GetId()); other != s.r {
			cells += m.GetCell()
		}
	}
	return record != nil && s.spec.GetGeneration() == 1 && workable(cells, record.GetPolicy().GetK(), record.GetPolicy().GetDurability()) && !s.anyDestroyed()
}

func (f *fleet) anyDestroyed() bool {
	return slices.ContainsFunc(f.shard(firstShard).replicas, (*replica).doomed)
}

func (s strike) onReplica() (undo func()) {
	r := s.r
	switch {
	case !r.running():
	case s.Action == Kill:
		r.stop()
	case s.Action == Restart:
		r.stop()
		r.start()
	case s.Action == Pause:
		r.process.Pause()
		return r.process.Resume
	case s.Action == Misconfigure && r.guard != nil:
		other := nth(s.replicas, s.Pick).member().GetDbAddr()
		setting := nth([][2]string{
			fetchOff: {"fetch", "no"}, applyOff: {"apply", "no"}, ackOff: {"ack", "no"},
			writable: {"read-only", "no"}, noSource: {"source", "none"}, wrongSource: {"source", other},
		}, s.Variant)
		if setting[0] == "read-only" && r.engine.leading {
			setting[1] = "yes"
		}
		r.set(setting[0], setting[1])
	}
	return nil
}

func (r *replica) set(name, value string) {
	db := r.engine.DB
	r.process.Go(func() {
		if err := db.Set(name, value); err != nil {
			r.shard.judge.fail(Setup, "%v", err)
		}
	})
}

func (s strike) onDisk() (undo func()) {
	r := s.r
	restartWith := func(harm func()) {
		r.stop()
		harm()
		r.start()
	}
	switch s.Action {
	case StallDisk:
		stall := func(stalled bool) {
			r.stalledDisk = stalled
			r.data.Stall(stalled)
		}
		stall(true)
		return func() { stall(false) }
	case FillDisk:
		r.data.Full = true
		return func() { r.data.Full = false }
	case EmptyDisk:
		restartWith(func() { r.data.Replace(disk.NewMemory()) })
	case OldDisk:
		restartWith(func() { r.data.Replace(backward(r.images, s.Variant).data) })
	case SwapDisk:
		r.data.Replace(nth([]*disk.Memory{disk.NewMemory(), backward(r.images, s.Variant).data}, s.Pick))
	case CorruptDisk:
		restartWith(func() {
			if paths := r.data.Paths(); len(paths) > 0 {
				r.data.Edit(nth(paths, s.Variant), s.flipByte)
			}
		})
	default:
	}
	return nil
}

// flipByte changes one of the bytes that hold something.
func (s strike) flipByte(content []byte) []byte {
	var used []int
	for i, b := range content {
		if b != 0 {
			used = append(used, i)
		}
	}
	if len(used) > 0 {
		content[used[s.world.Rand().IntN(len(used))]] ^= 0x40
	}
	return content
}

func (s strike) onMachine() (undo func()) {
	m := s.r.machine
	switch s.Action {
	case PowerOff:
		m.powerOff()
		return m.startHost
	case Reboot:
		if s.Pick%2 == 1 {
			s.r.stop() // peers see their connections close
		}
		s.r.reboot()
	case RebootAll:
		for _, r := range s.followers() {
			r.reboot()
		}
	case OldMachine:
		s.judge.rolledBack(s.r)
		if s.Pick%2 == 1 {
			s.r.stop()
		}
		m.powerOff()
		old := backward(s.r.images, s.Variant)
		s.r.data.Replace(old.data)
		m.disk.Replace(old.host)
		m.loseKeptOrders()
		s.r.reboot()
	case DestroyHost:
		m.powerOff()
		m.destroyed = true
	case KillHost:
		m.process.Stop()
		return m.startHost
	case PauseHost:
		m.process.Pause()
		return m.process.Resume
	default:
	}
	return nil
}

func (r *replica) reboot() {
	r.machine.powerOff()
	r.machine.startHost()
	r.start()
}

func (s strike) onAgent() (undo func()) {
	a := s.a
	switch s.Action {
	case KillAgent:
		a.process.Stop()
		return a.start
	case PauseAgent:
		a.process.Pause()
		return a.process.Resume
	case CutAgent:
		cutOff := func(cut bool) {
			s.global.Partition(a.name, cut && s.Variant%3 != 1)
			a.cell.store.Partition(a.name, cut && s.Variant%3 != 2)
		}
		cutOff(true)
		return func() { cutOff(false) }
	case StepClock:
		s.clockStepped = true
		a.process.StepClock(nth([]time.Duration{time.Hour, -time.Hour, 5 * time.Second, -5 * time.Second}, s.Variant))
	default:
	}
	return nil
}
