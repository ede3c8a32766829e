package fault

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"cellmend/api"
)

// CopyProgress says how far a whole copy has got.
func CopyProgress(p *api.CopyProgress) string {
	if work := p.GetBackup(); work != nil {
		return "from the repository, " + work.GetStep() + when(work.GetPercent() > 0, fmt.Sprintf(" (%d%%)", work.GetPercent()))
	}
	if p.GetDoneBytes() == 0 {
		return "waiting for " + p.GetSource() + " to begin"
	}
	size := humanize.IBytes
	text := fmt.Sprintf("%d%% of %s from %s", 100*p.GetDoneBytes()/max(p.GetTotalBytes(), 1), size(p.GetTotalBytes()), p.GetSource())
	if p.GetTotalBytes() == 0 {
		text = size(p.GetDoneBytes()) + " so far from " + p.GetSource()
	}
	left := (time.Duration(p.GetLeftMs())*time.Millisecond + time.Second - 1).Truncate(time.Second)
	return text + fmt.Sprintf(", at %s/s", size(p.GetBytesPerSecond())) +
		when(p.GetLeftMs() > 0, fmt.Sprintf(", about %v left", left)) +
		when(p.GetReusedBytes() > 0, ", "+size(p.GetReusedBytes())+" reused") +
		when(p.GetLimitBytesPerSecond() > 0, ", limited to "+size(p.GetLimitBytesPerSecond())+"/s on the network") +
		when(p.GetYielding(), ", yielding to commits")
}

// copyEvidence describes the reseed that a replica reports. Without its progress, only the bytes of this run are known.
func copyEvidence(s *api.Status) string {
	text := fmt.Sprintf("a whole copy is under way, and this run has received %d MiB", s.GetVitals().GetReceivedBytes()>>20)
	if s.GetCopy() != nil {
		text = "a whole copy is under way: " + CopyProgress(s.GetCopy())
	}
	return text + when(s.GetReseedError() != "", ", after one that failed: "+s.GetReseedError())
}
