package text

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// History writes entries one a line, in columns that line up from one call to the next.
// They come in the order of their ends, and are written in that of their starts, which is the time shown.
func History(entries []*api.Repair, header bool) string {
	const format = "%-24s  %-18s  %-10s  %-6s  %-7s  %-9s  %7s  %s"
	var p page
	if header {
		p.line(format, "STARTED", "WHAT", "TARGET", "LOCK", "TOKEN", "AGENT", "TOOK", "OUTCOME")
	}
	for _, e := range slices.SortedStableFunc(slices.Values(entries), func(a, b *api.Repair) int { return cmp.Compare(a.GetStartedUnixNs(), b.GetStartedUnixNs()) }) {
		target := cmp.Or(e.GetReplica(), e.GetShard(), e.HeldScope(), "-")
		if e.GetScope() == api.Scope_SCOPE_SHARD {
			target = e.GetShard()
		}
		token := "-"
		if e.GetToken() != nil {
			token = strings.ReplaceAll(shard.FormatToken(e.GetToken()), " ", "")
		}
		p.line(format, stamp(time.Unix(0, e.GetStartedUnixNs())), e.GetFault(), target, cmp.Or(e.GetLock(), "-"), token, e.GetAgent(), micros(e.GetMicros()), outcome(e))
	}
	return p.String()
}

func micros(n int64) string { return Span(time.Duration(n) * time.Microsecond) }

func outcome(e *api.Repair) string {
	parts := []string{"ok"}
	switch {
	case e.GetError() != "":
		parts[0] = "FAILED: " + e.GetError()
	case e.GetScope() == api.Scope_SCOPE_SHARD:
		parts = append(parts, fmt.Sprintf("primary %s -> %s", cmp.Or(e.GetOldPrimary(), "none"), cmp.Or(e.GetReplica(), "none")))
		if e.GetPausedMicros() > 0 {
			parts = append(parts, "writes paused "+micros(e.GetPausedMicros()))
		}
	}
	if e.GetDetail() != "" {
		parts = append(parts, e.GetDetail())
	}
	if e.GetBy() != "" {
		parts = append(parts, "asked by "+e.GetBy())
	}
	if len(e.GetSteps()) > 0 {
		parts = append(parts, steps(e))
	}
	return strings.Join(parts, "; ")
}

func steps(e *api.Repair) string {
	var all []string
	for _, step := range e.GetSteps() {
		all = append(all, step.GetName()+" "+micros(step.GetMicros()))
	}
	return list(all)
}

// TermChange writes the result of a switchover or a failover.
func TermChange(e *api.Repair) string {
	var p page
	p.line("%s: the primary is now %s (was %s), in term %s. It took %s: %s.", e.GetShard(), e.GetReplica(), e.GetOldPrimary(),
		shard.FormatTerm(e.GetToken().GetTerm()), micros(e.GetMicros()), steps(e))
	if e.GetDetail() != "" {
		p.line("Note: %s.", e.GetDetail())
	}
	return p.String()
}
