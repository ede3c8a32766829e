package text

import (
	"cmp"
	"fmt"

	"cellmend/api"
	"cellmend/internal/shard"
)

func lagSeconds(micros uint64) string { return fmt.Sprintf("%.1f", float64(micros)/1e6) }

// farCells writes how far behind the cells of far sites are.
func (p *page) farCells(o *api.Overview) {
	var rows [][]string
	for _, c := range o.GetCells() {
		if lag := c.GetFarLag(); lag != nil {
			rows = append(rows, []string{c.GetName(), number(lag.GetReplicas()), size(lag.GetBytes()), lagSeconds(lag.GetMicros()), lag.GetFurthest()})
		}
	}
	p.table("FAR-CELL ANSWERING LAG-BYTES LAG-SECONDS FURTHEST-BEHIND", rows)
}

// farReplicas writes the same of one shard's replicas, and where each takes the log from.
func (p *page) farReplicas(r *api.ShardReport) {
	var rows [][]string
	for _, s := range r.GetInspection().GetReplicas() {
		status, vitals := s.GetStatus(), s.GetStatus().GetVitals()
		if s.GetUnreachable() != "" || !shard.Far(status.GetRecord(), s.GetMember()) {
			continue
		}
		source := "nobody"
		if status.GetStreaming() {
			source = cmp.Or(vitals.GetFeeder(), status.GetRecord().GetPrimary())
		}
		seconds := lagSeconds(vitals.GetLagMicros())
		if vitals.GetLagUnknown() {
			seconds = "unknown"
		}
		rows = append(rows, []string{s.GetMember().GetId(), size(vitals.GetLagBytes()), seconds, source})
	}
	p.table("FAR-REPLICA LAG-BYTES LAG-SECONDS FED-BY", rows)
}
