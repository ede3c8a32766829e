package verdict

import (
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
)

// diskPoll is what a machine's replicas have found when they were asked to time a sync. Their routine answers would not do
// to tell one slow disk from a slow machine: those come seconds apart, and a replica with little work seldom syncs at all.
type diskPoll struct {
	// open is set while they are being asked. The last poll ended at ended, with the outcome latest.
	open   bool
	ended  time.Time
	latest time.Duration
	// sync is the slowest outcome of late, which was found at found. A primary remembers its own slow syncs for a while too.
	sync  time.Duration
	found time.Time
}

// NeighboursSync is how long most replicas of a machine in the agent's cell have lately taken to sync, or zero if none was asked.
func (ms *Machines) NeighboursSync(host string) time.Duration {
	if m := ms.byHost[host]; m != nil && ms.Sched.Now().Sub(m.disk.found) <= ms.Timing.Machine().FullLingers() {
		return m.disk.sync
	}
	return 0
}

// PollDisk has some neighbours of a shard's slow primary time a sync, unless they just have. It reports whether there is a recent outcome.
func (ms *Machines) PollDisk(host, shard string) (known bool) {
	p := &ms.machine(host).disk
	age := ms.Sched.Now().Sub(p.ended)
	if !p.open && age >= ms.Timing.Machine().Look() {
		p.open = true
		ms.Sched.Go(func() {
			syncs := ms.Parent.TimeSyncs(host, shard)
			p.open, p.ended, p.latest = false, ms.Sched.Now(), fault.CommonSync(syncs)
			if p.latest >= ms.NeighboursSync(host) {
				p.sync, p.found = p.latest, p.ended
			}
		})
	}
	return age < ms.Timing.Watch()
}

// checkDisk corrects the evidence on a machine whose replicas say that their syncs are slow, since idle ones go on saying so after it has recovered.
func (ms *Machines) checkDisk(v *api.Machine) {
	if p := &ms.machine(v.GetHost()).disk; fault.MostDisksSlow(v) && ms.PollDisk(v.GetHost(), "") && p.latest > 0 {
		v.Replicas.SyncMicros = min(v.GetReplicas().GetSyncMicros(), uint32(p.latest.Microseconds()))
	}
}
