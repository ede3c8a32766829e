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
		if e.GetScope() == api.Scope_SCOPE_SHARD && e.GetRemedy() == "" {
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
	case e.NewTerm():
		parts = append(parts, fmt.Sprintf("primary %s -> %s", cmp.Or(e.GetOldPrimary(), "none"), e.GetReplica()), pause(e))
	}
	parts = append(parts, e.GetDetail(), labelled("remedy: ", e.GetRemedy()), labelled("asked by ", e.GetBy()),
		steps(e, func(s *api.Step) bool { return !s.GetServing() }), labelled("while writes went on: ", steps(e, (*api.Step).GetServing)))
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), "; ")
}

func labelled(label, words string) string {
	if words == "" {
		return ""
	}
	return label + words
}

// pause gives a figure only if both of its ends are known.
func pause(e *api.Repair) string {
	switch state := e.GetPause(); {
	case state == api.Pause_PAUSE_TIMED:
		return "writes paused " + micros(e.GetPausedMicros())
	case state == api.Pause_PAUSE_OPEN:
		return "not known when writes resumed"
	case state == api.Pause_PAUSE_UNTIMED:
		return "not known when writes stopped"
	case e.GetPausedMicros() > 0:
		return "writes paused at least " + micros(e.GetPausedMicros())
	}
	return ""
}

// steps lists some of an entry's steps. One that was split where the pause began or ended is joined again, if both parts are wanted.
func steps(e *api.Repair, wanted func(*api.Step) bool) string {
	var names []string
	took := map[string]int64{}
	for _, step := range e.GetSteps() {
		if wanted(step) {
			names, took[step.GetName()] = append(names, step.GetName()), took[step.GetName()]+step.GetMicros()
		}
	}
	names = slices.Compact(names)
	for i, name := range names {
		names[i] += " " + micros(took[name])
	}
	return list(names)
}

// TermChange writes the result of a switchover or a failover.
func TermChange(e *api.Repair) string {
	var p page
	p.line("%s: the primary is now %s (was %s), in term %s. It took %s: %s.", e.GetShard(), e.GetReplica(), e.GetOldPrimary(),
		shard.FormatTerm(e.GetToken().GetTerm()), micros(e.GetMicros()), steps(e, func(s *api.Step) bool { return !s.GetOutside() }))
	if e.GetDetail() != "" {
		p.line("Note: %s.", e.GetDetail())
	}
	return p.String()
}
