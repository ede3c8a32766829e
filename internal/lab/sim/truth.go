package sim

import (
	"slices"
	"time"

	"cellmend/api"
)

// truth is one shard as it really is at one instant. It takes nothing from the
// agents' table of faults, and has its own count of quorums and cover.
type truth struct {
	*simShard
	record *api.Record
	// replicas are those that have not been retired, and cohort the record's members, in its order.
	replicas, cohort []*copyState
	primary          *copyState
}

// copyState is one replica as it really is.
type copyState struct {
	*replica
	// said is its guard's status, which can be read even while it hangs. It is nil if it has none.
	said     *api.Status
	promised uint64
}

// look returns nil before the first commit.
func (sh *simShard) look() *truth {
	t := &truth{simShard: sh, record: sh.judge.newest()}
	if t.record == nil {
		return nil
	}
	for _, r := range sh.replicas {
		c := &copyState{replica: r, said: r.status()}
		c.promised = max(c.said.GetToken().GetTerm(), sh.judge.accepted[r.id()].GetTerm(), sh.judge.atHost[r.id()].GetTerm())
		if c.said != nil {
			c.promised = max(c.promised, r.guard.BoundTo())
		}
		if !r.retired || r.wiped {
			t.replicas = append(t.replicas, c)
		}
		if slices.ContainsFunc(t.record.GetCohort(), func(m *api.Member) bool { return m.GetId() == r.id() }) {
			t.cohort = append(t.cohort, c)
		}
		if r.id() == t.record.GetPrimary() {
			t.primary = c
		}
	}
	return t
}

func (c *copyState) node() *node { return &c.machine.node }

func (c *copyState) hung() bool { return c.running() && c.process.Paused() }

// answers reports whether it runs, has loaded its data and does not hang.
func (c *copyState) answers() bool { return c.said != nil && !c.hung() }

func (c *copyState) diskWorks() bool { return !c.stalledDisk && !c.data.Full }

// proven is false too for a replica whose disk was swapped, and which has yet to notice.
func (c *copyState) proven() bool { return c.said.GetProven() && !c.stillLost() }

func (c *copyState) lostData() bool { return c.said.GetLostData() || c.stillLost() }

// gone reports whether it can't run where it is, so that only a replacement helps.
func (c *copyState) gone() bool { return c.machine.off || c.wiped || c.tokenHarmed && !c.running() }

func (c *copyState) rightAsPrimary() bool {
	s := c.said.GetSettings()
	return rightFlags(s) && !s.GetReadOnly() && s.GetSource() == ""
}

func (t *truth) k() int { return int(t.record.GetPolicy().GetK()) }

// counts reports whether a member could be in a write quorum of a primary's.
func (t *truth) counts(primary, follower *copyState) bool {
	return follower != primary && counts(t.record.GetPolicy().GetDurability(), primary.machine.cell.name, follower.machine.cell.name)
}

// hasFollowers reports whether k of the members that count for a primary pass a test.
func (t *truth) hasFollowers(primary *copyState, test func(*copyState) bool) bool {
	return count(t.cohort, func(c *copyState) bool { return t.counts(primary, c) && test(c) }) >= t.k()
}

func count[T any](items []T, test func(T) bool) (n int) {
	for _, item := range items {
		if test(item) {
			n++
		}
	}
	return n
}

// leads reports whether the record's primary answers, and leads in its term.
func (t *truth) leads() bool {
	return t.primary.answers() && t.primary.said.GetLeading() && t.primary.promised == t.record.GetTerm()
}

// fit reports whether the primary leads, and nothing on its own machine keeps it from serving.
func (t *truth) fit() bool { return t.fitButForServer() && !t.primary.engine.server.down }

func (t *truth) fitButForServer() bool {
	return t.leads() && t.primary.diskWorks() && !t.primary.stillLost() && !t.primary.machine.portsBlocked
}

func (t *truth) linked(a, b *copyState) bool { return t.net.carries(a.node(), b.node()) }

// leftBehind reports whether a very slow disk or link may keep a replica from ever catching up.
// The simulated log's files are so small that each few entries take a sync and a round trip.
func (t *truth) leftBehind(c *copyState) bool {
	const entries = 100
	return c.slowDisk+t.net.slowness(c.node(), t.primary.node()) >= 300*time.Millisecond &&
		slices.ContainsFunc(t.cohort, func(m *copyState) bool {
			return c.said.GetPosition().GetIndex()+entries < m.said.GetPosition().GetIndex()
		})
}

// broken is the slowness of a primary that can't commit at all.
const broken = time.Duration(1<<63 - 1)

// slowness is about what faults add to each commit of a primary, with the best of the followers that pass a test.
func (t *truth) slowness(primary *copyState, usable func(*copyState) bool) time.Duration {
	var each []time.Duration
	for _, c := range t.cohort {
		if t.counts(primary, c) && usable(c) {
			each = append(each, c.slowDisk+t.net.slowness(primary.node(), c.node()))
		}
	}
	if len(each) < t.k() {
		return broken
	}
	slices.Sort(each)
	return primary.slowDisk + each[t.k()-1]
}

// presentSlowness is that of the record's primary as things stand, with no repair.
func (t *truth) presentSlowness() time.Duration { return t.slownessOver(t.net.carries) }

// slownessOver is presentSlowness, over the links that pass a test.
func (t *truth) slownessOver(linked func(a, b *node) bool) time.Duration {
	// A disk that has been full or stalled is not known to work until a write has gone through. Only a stall may be mere slowness.
	disk := t.primary.said.GetDisk()
	untried := disk == api.Disk_DISK_FULL || disk != api.Disk_DISK_OK && t.primary.slowDisk == 0
	if !t.fit() || !t.primary.rightAsPrimary() || untried {
		return broken
	}
	return t.slowness(t.primary, func(c *copyState) bool {
		return c.answers() && c.diskWorks() && c.proven() && c.promised == t.record.GetTerm() && linked(t.primary.node(), c.node()) &&
			rightFlags(c.said.GetSettings()) && c.said.GetSettings().GetSource() == t.primary.member().GetDbAddr() && !c.said.GetNeedsReseed()
	})
}

// works reports whether an agent runs, can send, and has no order that might restrain it.
func (a *agentNode) works(shardName string) bool {
	if a.agent == nil || a.process.Stopped() || a.process.Paused() || a.loses != nil {
		return false
	}
	now := a.process.Wall().UnixMilli()
	held := slices.ContainsFunc(a.agent.Directory.Holds(), func(h *api.Hold) bool {
		return !h.GetReleased() && (h.GetUntilUnixMs() == 0 || h.GetUntilUnixMs() > now)
	})
	return !held && (shardName != firstShard || a.mode == api.Mode_MODE_EVERYTHING)
}

// reaches reports whether an agent's requests get to a machine. Statuses of a large cohort take more than one segment.
func (a *agentNode) reaches(m *machine) bool { return a.fleet.net.carries(&a.node, &m.node) }

// reachesHost reports whether it can have the machine's host start, kill or place a replica.
func (a *agentNode) reachesHost(m *machine) bool {
	return a.reaches(m) && !m.process.Stopped() && !m.process.Paused() && !m.disk.Full
}
