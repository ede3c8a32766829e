package sim

import (
	"bytes"
	"path/filepath"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// These actions make something slow, or break only a part of it.
const (
	SlowDisk     Action = "slow the disk"
	SlowAllDisks Action = "slow every replica's disk"
	SlowStart    Action = "kill, and make each start load for long"
	HangMachine  Action = "hang every follower on the machine"
	BlockPort    Action = "block the machine's database ports"

	// These lose a replica's token, and are skipped if the shard could not do without it.
	WipeHost    Action = "cut the power, and return with empty disks"
	HarmPromise Action = "kill, and harm the promise files"

	DelayLinks Action = "delay the links"
	LossyLinks Action = "lose a fifth of the packets"
	ThinLinks  Action = "make the links thin, and write much"
	DropLarge  Action = "lose the large packets, and write one"

	KillAgents     Action = "kill every agent of the cell"
	MuteAgent      Action = "lose the agent's requests"
	ConfineAgents  Action = "cut the cell's agents from the other cells"
	CutFromGlobal  Action = "cut the cell's agents from the global store"
	FlapGlobal     Action = "drop the global store out for 1 s in every 3.5"
	StoreElections Action = "have the cell's store elect a leader every 4 s"
	SlowStores     Action = "make a store slow or lossy"
)

// Variants of HarmPromise.
const (
	garbleOwnPromise = iota
	garbleHostPromise
	garbleBothPromises
	losePromises
	losePromisesAndData
)

// thinBytesPerSecond is a link of a megabit, which takes 2.5 s over a write of bulkBytes.
const (
	thinBytesPerSecond = 128 << 10
	bulkBytes          = 320 << 10
)

func (a Action) losesToken() bool { return a == WipeHost || a == HarmPromise }

func (s strike) asAilment() (undo func()) {
	r, m := s.r, s.r.machine
	syncTime := nth([]time.Duration{300 * time.Millisecond, 600 * time.Millisecond, 1200 * time.Millisecond}, s.Variant)
	switch s.Action {
	case SlowDisk:
		return s.slowDisks([]*replica{r}, syncTime)
	case SlowAllDisks:
		return s.slowDisks(s.present(), syncTime)
	case SlowStart:
		r.loadTime = nth([]time.Duration{3 * time.Second, 8 * time.Second, 27 * time.Second}, s.Variant)
		s.longestLoad = max(s.longestLoad, r.loadTime)
		r.stop()
		return func() { r.loadTime = 0 }
	case HangMachine:
		return m.hangFollowers()
	case BlockPort:
		m.portsBlocked = true
		return func() { m.portsBlocked = false }
	case WipeHost:
		m.wipe()
		s.world.After(nth([]time.Duration{10 * time.Millisecond, 2 * time.Second, 10 * time.Second}, s.Variant), m.startHost)
		return m.startHost
	case HarmPromise:
		r.harmPromise(s.Variant % (losePromisesAndData + 1))
	default:
	}
	return nil
}

func (f *fleet) slowDisks(replicas []*replica, by time.Duration) (undo func()) {
	set := func(extra time.Duration) {
		for _, r := range replicas {
			r.data.SyncTime += extra - r.slowDisk
			r.slowDisk = extra
		}
	}
	set(by)
	return func() { set(0) }
}

func (m *machine) hangFollowers() (undo func()) {
	hung := slices.DeleteFunc(m.placed(), func(r *replica) bool { return !r.running() || r == r.shard.primary() })
	var resume []func()
	for _, r := range hung {
		r.process.Pause()
		resume = append(resume, r.process.Resume)
	}
	return func() {
		for _, f := range resume {
			f()
		}
	}
}

// wipe leaves a machine off, with nothing on its disks.
func (m *machine) wipe() {
	m.powerOff()
	m.disk.Replace(disk.NewMemory())
	m.loseKeptOrders()
	for _, r := range m.placed() {
		r.data.Replace(disk.NewMemory())
		r.tokenHarmed, r.wiped, r.bootedSinceHarm = true, true, false
	}
}

func (r *replica) harmPromise(variant int) {
	m := r.machine
	r.stop()
	r.tokenHarmed, r.bootedSinceHarm = true, false
	for _, path := range m.disk.Paths() {
		name := filepath.Base(path)
		switch {
		case filepath.Dir(path) != m.layout.PromiseDir(r.id()):
		case variant >= losePromises:
			r.shard.operator.Go(func() { _ = m.disk.Mount(r.shard.operator).Remove(path) }) // a simulated removal can't fail
		case variant == garbleBothPromises || (variant == garbleOwnPromise) == (name == "replica.promise"):
			m.disk.Edit(path, func(content []byte) []byte { return bytes.Repeat([]byte{0x5a}, len(content)) })
		}
	}
	if variant == losePromisesAndData {
		r.data.Replace(disk.NewMemory())
	}
}

func (s strike) onLinks() (undo func()) {
	own := &s.r.machine.node
	w := flaw{inside: func(n *node) bool { return n == own }}
	if s.Pick%3 == 2 {
		w.inside = func(n *node) bool { return n.cell == own.cell }
	}
	switch s.Action {
	case DelayLinks:
		w.delay = min(nth([]time.Duration{10 * time.Millisecond, 60 * time.Millisecond, 250 * time.Millisecond}, s.Variant), 250*time.Millisecond-s.shape.Latency)
	case LossyLinks:
		w.loss = 0.2
	case ThinLinks:
		w.bytesPerSecond = thinBytesPerSecond
		s.load.bulk(bulkBytes)
	case DropLarge:
		w.dropsLarge = true
		s.load.bulk(2 * segmentBytes)
	default:
		return nil
	}
	return s.net.impair(w)
}

func (s strike) onControl() (undo func()) {
	c, a := s.r.machine.cell, s.a
	eachAgent := func(do func(*agentNode)) {
		for _, a := range c.agents {
			do(a)
		}
	}
	switch s.Action {
	case KillAgents:
		eachAgent(func(a *agentNode) { a.process.Stop() })
		return func() { eachAgent((*agentNode).start) }
	case MuteAgent:
		a.loses = nth([]func(transport.Message) bool{isChange, func(transport.Message) bool { return true }}, s.Variant)
		return func() { a.loses = nil }
	case ConfineAgents:
		return s.net.separate(0, func(n *node) bool { return n.isAgent && n.cell == c }, func(n *node) bool { return n.cell != c })
	case CutFromGlobal:
		eachAgent(func(a *agentNode) { s.global.Partition(a.name, true) })
		return func() { eachAgent(func(a *agentNode) { s.global.Partition(a.name, false) }) }
	case FlapGlobal:
		return s.global.blink(s.world, nth([]store.Condition{store.Down, store.Silent}, s.Variant), time.Second, 3500*time.Millisecond)
	case StoreElections:
		return c.store.blink(s.world, store.Silent, 1300*time.Millisecond, 4*time.Second)
	case SlowStores:
		return nth([]*simStore{s.global, c.store}, s.Pick).degrade(s.Variant)
	default:
		return nil
	}
}

func isChange(request transport.Message) bool {
	_, changes := request.(interface{ GetChange() *api.Change })
	return changes
}
