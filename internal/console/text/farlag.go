package text

import (
	"cmp"
	"fmt"
	"math"

	"cellmend/api"
)

// lagFigures writes a lag's bytes and seconds. It rounds up, so that only no lag at all reads as zero.
func lagFigures(lag *api.FarLag) (bytes, seconds string) {
	const leastShown = 100 // bytes, which is 0.1KiB
	known, lacks := lag.GetUnknown() == 0, lag.GetBytes()
	if lacks > 0 {
		lacks = max(lacks, leastShown)
	}
	return figure(lacks, known, size),
		figure(lag.GetMicros(), known, func(micros uint64) string { return fmt.Sprintf("%.1f", math.Ceil(float64(micros)/1e5)/10) })
}

// farCells writes how far behind the cells of far sites are.
func (p *page) farCells(o *api.Overview) {
	var rows [][]string
	for _, c := range o.GetCells() {
		if lag := c.GetFarLag(); lag != nil {
			bytes, seconds := lagFigures(lag)
			rows = append(rows, []string{c.GetName(), number(lag.GetReplicas()), bytes, seconds, lag.GetFurthest()})
		}
	}
	p.table("FAR-CELL ANSWERING LAG-BYTES LAG-SECONDS FURTHEST-BEHIND", rows)
}

// farReplicas writes the same of one shard's replicas, and where each takes the log from.
func (p *page) farReplicas(r *api.ShardReport) {
	var rows [][]string
	for _, line := range r.GetReplicas() {
		if line.GetFarLag() == nil {
			continue
		}
		s, source := sighting(r, line.GetReplica()), "nobody"
		if status := s.GetStatus(); s.GetUnreachable() != "" {
			source = "unknown"
		} else if status.GetStreaming() {
			source = cmp.Or(status.GetVitals().GetFeeder(), status.GetRecord().GetPrimary())
		}
		bytes, seconds := lagFigures(line.GetFarLag())
		rows = append(rows, []string{line.GetReplica(), bytes, seconds, source})
	}
	p.table("FAR-REPLICA LAG-BYTES LAG-SECONDS FED-BY", rows)
}
