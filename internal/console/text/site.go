package text

import (
	"cmp"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// SiteStakes shows what a promotion would do, and what it may lose.
func SiteStakes(request *api.SiteRequest, survey *api.SiteSurvey) string {
	var (
		p                page
		rows             [][]string
		risky, answering []string
	)
	for _, line := range survey.GetShards() {
		state := strings.TrimPrefix(api.Word(line.GetState()), "state-")
		row := []string{line.GetShard(), line.GetGroup(), line.GetPrimary(), state, "", "", line.GetReason()}
		if line.GetState() == api.SiteState_SITE_STATE_PROMOTABLE {
			row[4] = shard.PositionOf(line.GetWaiver().GetKeep()).String()
			row[6] = strings.TrimSuffix(mayLose(line)+"; "+line.GetReason(), "; ")
			if line.GetBehindMicros() > 0 {
				row[5] = Span(time.Duration(line.GetBehindMicros())*time.Microsecond) + " ago"
			}
			if !line.GetLossless() {
				risky = append(risky, line.GetShard())
			}
		}
		for _, m := range line.GetWaiver().GetShown() {
			if shard.In(request.GetLost(), m) {
				answering = append(answering, m.GetId())
			}
		}
		rows = append(rows, row)
	}
	p.table("SHARD GROUP PRIMARY STATE KEEPS-UP-TO UP-TO-DATE NOTE", rows)
	p.gap()
	lost := request.GetLost().GetName()
	if len(risky) > 0 {
		p.line("%s may lose acknowledged writes. If %s is only cut off, it may still be acknowledging more.", counted(len(risky), "shard"), lost)
		p.line("When it returns, its hosts keep those writes in their retired/ directories.")
	}
	if len(answering) > 0 {
		p.line("These replicas in %s still answer, so they are fenced, and their logs are kept: %s.", lost, some(answering))
	}
	return p.String()
}

func mayLose(line *api.SiteShard) string {
	switch {
	case line.GetLossless():
		return "loses nothing"
	case line.GetBehindMicros() == 0:
		return "MAY LOSE any amount: its replicas don't know how far behind they are"
	case line.GetLagBytes() > 0:
		return "MAY LOSE all that was written since then, which is " + size(line.GetLagBytes()) + " or more"
	}
	return "MAY LOSE all that was written since then"
}

// SiteOutcome counts the shards that a command has brought to a state, and lists those that it has not.
func SiteOutcome(survey *api.SiteSurvey, done api.SiteState, what string) string {
	var (
		p     page
		rows  [][]string
		count int
	)
	for _, line := range survey.GetShards() {
		switch line.GetState() {
		case done:
			count++
		case api.SiteState_SITE_STATE_UNHARMED:
		default:
			rows = append(rows, []string{line.GetShard(), cmp.Or(line.GetReason(), "it was not tried")})
		}
	}
	p.line("%s: %s.", what, counted(count, "shard"))
	p.table("SHARD WHY-NOT", rows)
	return p.String()
}

func (p *page) promotedGroups(o *api.Overview) {
	for _, g := range o.GetGroups() {
		if g.GetPromoted() > 0 {
			p.line("PROMOTED: group %s has %s at a far site, until `cellmend region move-back`.", g.GetName(), counted(g.GetPromoted(), "shard"))
		}
	}
}

func (p *page) promoted(record *api.Record) {
	if forks := record.GetForks(); record.GetSite() != nil && len(forks) > 0 {
		fork := forks[len(forks)-1]
		p.line("PROMOTED in %s in term %s, with the log up to %s. `cellmend region move-back` returns it.",
			record.GetSite().GetRegion().GetName(), shard.FormatTerm(fork.GetTerm()), shard.PositionOf(fork.GetFrom()))
	}
}
