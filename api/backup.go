package api

import "time"

// Scheduled reports whether this is the word of a primary whose group declares backups.
func (b *Backups) Scheduled() bool { return b.GetEveryMs() > 0 }

// Overdue reports whether a shard that should have backups has no good one from its last two periods.
func (b *Backups) Overdue(nowUnixMs int64) bool {
	return b.Scheduled() && nowUnixMs-b.GetLastGoodUnixMs() > 2*int64(b.GetEveryMs())
}

// Latest reports whether the point is the end of the archive.
func (p *RestorePoint) Latest() bool { return p.GetUnixMicros() == 0 }

// Words gives the point as an operator would write it.
func (p *RestorePoint) Words() string {
	if p.GetStopsAtGap() {
		return "the first segment that its archive lacks"
	} else if p.Latest() {
		return "the end of its archive"
	}
	return time.UnixMicro(p.GetUnixMicros()).UTC().Format(time.RFC3339Nano)
}

// Same reports whether two replicas have prepared the same data.
func (p *Prepared) Same(other *Prepared) bool {
	samePoint := p.GetPoint().GetUnixMicros() == other.GetPoint().GetUnixMicros()
	return p != nil && samePoint && p.GetIndex() == other.GetIndex() && p.GetBranch() == other.GetBranch()
}
