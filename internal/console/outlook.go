package console

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/shard"
)

// withoutPrimary says what would hold up a failover if the shard's primary died now, or returns "".
func (w *world) withoutPrimary(s *shardView, record *api.Record) string {
	standing := func(id string) shard.Standing {
		switch r := s.replica(id); {
		case id == record.GetPrimary() || r == nil || r.fresh && !r.heard():
			return shard.Silent
		case r.fresh && r.status != nil:
			return shard.StandingOf(r.status)
		case r.fresh || w.hopeful:
			return shard.Proven
		default:
			return shard.Silent
		}
	}
	why := w.obstacle(s, record, func(id string) bool { return id != record.GetPrimary() })
	if why == "" && !shard.Covered(record, standing) {
		return "too few followers are known to hold every write"
	}
	doubtful := func(r replicaView) bool {
		return r.id != record.GetPrimary() && standing(r.id) != shard.Proven && !shard.Former(record, r.id, nil)
	}
	if why == "" && exposed(record.GetTerm(), w.epoch) && slices.ContainsFunc(s.replicas, doubtful) {
		return "the global store was reopened, so a failover needs a proven answer from every other replica"
	}
	return why
}

// failoverWait is what would hold up a failover of the shard, and whether that is certain.
func failoverWait(best, worst *world, s *shardView) (why string, certain bool) {
	record := s.current()
	if record == nil {
		return "", true
	}
	if why = worst.withoutPrimary(s, record); why == "" {
		return "", true
	}
	anyway := best.withoutPrimary(s, record)
	return cmp.Or(anyway, why), anyway != ""
}

// waiters counts shards, and keeps their first few reasons.
type waiters struct {
	shards  int
	reasons []string
}

func (w *waiters) add(why string) {
	const few = 3
	switch w.shards++; {
	case len(w.reasons) > few || slices.Contains(w.reasons, why):
	case len(w.reasons) == few:
		w.reasons = append(w.reasons, "and more")
	default:
		w.reasons = append(w.reasons, why)
	}
}

// sentence ends an opening with the shards and the reasons. It is empty if there are none.
func (w *waiters) sentence(opening string, total int) string {
	if w.shards == 0 {
		return ""
	}
	if w.shards < total {
		opening += fmt.Sprintf(" for %d of %d shards", w.shards, total)
	}
	return opening + ": " + strings.Join(w.reasons, "; ") + "."
}

// failovers says for how many shards agents could make a failover now.
func (v *view) failovers(cfg *config.Config, holds []*api.Hold) *api.Failovers {
	best, worst := v.worlds(cfg, holds, "")
	var waiting, unknown waiters
	for _, s := range v.shards {
		if why, certain := failoverWait(best, worst, s); !certain {
			unknown.add(why)
		} else if why != "" {
			waiting.add(why)
		}
	}
	total, hasRecords := len(v.shards), slices.ContainsFunc(v.shards, func(s *shardView) bool { return s.record != nil })
	summary := strings.TrimSpace(waiting.sentence("Failovers wait", total) + " " + unknown.sentence("It is unknown whether failovers can run", total))
	switch {
	case !v.loaded && !hasRecords:
		return &api.Failovers{Summary: "It is unknown whether failovers can run: this agent has yet to read a store, and so the shards' records. Ask another agent."}
	case !hasRecords:
		return &api.Failovers{Summary: "No shard is known to have had a primary."}
	case summary == "":
		return &api.Failovers{Outlook: api.Outlook_OUTLOOK_ALL, Summary: "Failovers can run."}
	case unknown.shards > 0:
		return &api.Failovers{Outlook: api.Outlook_OUTLOOK_UNKNOWN, Summary: summary}
	case waiting.shards == total:
		return &api.Failovers{Outlook: api.Outlook_OUTLOOK_NONE, Summary: summary}
	default:
		return &api.Failovers{Outlook: api.Outlook_OUTLOOK_SOME, Summary: summary}
	}
}

// failoverWarnings says what would keep one shard from failing over.
func (v *view) failoverWarnings(cfg *config.Config, s *shardView, holds []*api.Hold) []string {
	var all []string
	if term, _ := s.newest(); exposed(term, v.epoch) {
		all = append(all, "EXPOSED: the global store has been reopened since this term began. Until the term is renewed, a failover needs every cell's store, and all but one of the shard's replicas.")
	}
	best, worst := v.worlds(cfg, holds, "")
	switch why, certain := failoverWait(best, worst, s); {
	case !certain:
		all = append(all, "It is unknown whether a failover could run: "+why+".")
	case why != "":
		all = append(all, "A failover would wait: "+why+".")
	}
	return all
}
