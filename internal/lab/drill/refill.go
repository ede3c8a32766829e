package drill

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"cellmend/api"
)

const (
	// largeData is the size above which a copy or a recovery need only start in time, and keep advancing.
	largeData = 64 << 20
	// A transfer is advancing if it has moved by leastBytes, or by an entry, within advancedWithin.
	// A follower that only keeps up with a light load moves less.
	leastBytes     = 256 << 10
	advancedWithin = 2 * time.Second
)

// headway is how far a replica has got with its shard's data.
type headway struct {
	// stored is the size of its files while it takes a copy, and loaded what its
	// process has read while it does not answer.
	stored, loaded int64
	// logged and applied are its indexes while it takes the whole log.
	logged, applied uint64
}

// refill follows a copy or a recovery. Only going further than ever before is an
// advance, so one that keeps starting again has no excuse.
type refill struct {
	// goal is where the primary's log ended when the refill was first seen.
	goal     uint64
	furthest *headway
	advanced time.Time
}

// goesOn takes a replica's headway, and reports whether that has advanced lately.
func (f *refill) goesOn(h headway, now time.Time) bool {
	h.logged, h.applied = min(h.logged, f.goal), min(h.applied, f.goal)
	if f.furthest == nil {
		f.furthest = &headway{}
	}
	if b := f.furthest; h.stored >= b.stored+leastBytes || h.loaded >= b.loaded+leastBytes || h.logged > b.logged || h.applied > b.applied {
		*b = headway{max(h.stored, b.stored), max(h.loaded, b.loaded), max(h.logged, b.logged), max(h.applied, b.applied)}
		f.advanced = now
	}
	return now.Sub(f.advanced) < advancedWithin
}

// refilling reports whether the subject is getting on with a copy or a recovery of a large shard.
func (p *repairProbe) refilling(ctx context.Context, status *api.Status, v view) bool {
	if max(v.primary().GetDataBytes(), p.before.GetDataBytes()) <= largeData {
		return false
	}
	if p.refill.goal == 0 {
		p.refill.goal = v.primary().GetPosition().GetIndex()
	}
	var h headway
	// One that starts with nothing gets no copy if the primary's log goes back to the beginning.
	lostData := p.damagedBoot != 0 && p.damagedBoot != status.GetBootId() || p.subject.Name != p.replica.Name
	if lostData || status.GetStarting() || status.GetReseeding() || status.GetUnready() != "" {
		h.logged, h.applied = status.GetPosition().GetIndex(), status.GetAppliedIndex()
	}
	if found, _ := p.lab.Processes(ctx, p.subject.Name); len(found) == 1 { // one that was retired has no headway
		if status.GetReseeding() || status.GetUnready() != "" {
			h.stored = diskBytes(found[0].DataDir) + int64(status.GetCopy().GetReusedBytes()) // a resumed copy first checks what it has
		}
		if status == nil && !found[0].Frozen && !p.Topology.Packed {
			h.loaded = bytesRead(found[0].PID)
		}
	}
	return p.refill.goesOn(h, time.Now())
}

// bytesRead is 0 for a process that has gone.
func bytesRead(pid int) int64 {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	io, _ := proc.IO()
	return int64(io.RChar)
}
