package console

import (
	"cmp"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// IsPrimary asks a replica whether it serves as the primary of its shard's newest
// record. It asks the primary's followers too, since only they try its database port.
func (c *Console) IsPrimary(name, replica string) error {
	record := c.Directory.Record(name)
	member := shard.Member(record, replica)
	if member == nil {
		return api.Refuse(api.Code_CODE_NOT_FOUND, "no such member of a cohort")
	}
	asked := []*api.Member{member}
	if record.GetPrimary() == replica {
		asked = record.GetCohort()
	}
	round := (&repair.Tools{Sched: c.Sched, Net: c.Net, Fleet: c.Config.Fleet}).Ask(name, asked, answerTimeout())
	round.Await(answerTimeout(), func() bool {
		own := round.Answers[replica]
		if own == nil {
			return round.Errors[replica] != nil
		}
		// Another follower's answer can only clear what a follower has said.
		newest := round.Answers.Newest(record)
		return cmp.Or(fault.Outage(own), own.GetShutOut(), own.GetOutOfRoom()) != "" ||
			cmp.Or(outage(newest, round.Answers), clientsKeptOut(newest, round.Answers)) == ""
	})
	own := round.Answers[replica]
	if own == nil {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "it does not answer")
	}
	newest := round.Answers.Newest(c.Directory.Record(name))
	c.Directory.Learn(newest)
	answers := hopefulAnswers(newest, func(id string) (*api.Status, bool) { return round.Answers[id], round.Answers[id] != nil })
	// Anyone may ask, so the answer has none of the database's own words.
	if newest.GetPrimary() != replica || newest.GetTerm() != own.GetToken().GetTerm() || outage(newest, answers) != "" {
		return api.Refuse(api.Code_CODE_NOT_LEADING, "it is not the serving primary")
	}
	// A load balancer can tell this answer from the others, and keep the sessions that it has (monitoring/haproxy.cfg).
	if cmp.Or(own.GetShutOut(), own.GetOutOfRoom()) != "" {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "it still leads, but no new client can write")
	}
	if clientsKeptOut(newest, answers) != "" {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "its database port does not answer")
	}
	if contactOld(own, 0) {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "it still leads, but has had no recent word from a write quorum")
	}
	return nil
}
