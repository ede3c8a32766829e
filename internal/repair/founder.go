package repair

import (
	"slices"

	"cellmend/api"
)

// founder names the replica that has an adopted primary's data, while no other may lead. Its slots, settings and access rules
// are not in the log, and reach the others only once it has led. An operator's waiver gives them up.
func (p *Plan) founder(answers Answers) string {
	answering := answers.of(p.Involved())
	if p.Waiver != nil || slices.ContainsFunc(answering, func(m *api.Member) bool { return answers[m.GetId()].GetHasClientData() }) {
		return ""
	}
	if i := slices.IndexFunc(answering, func(m *api.Member) bool { return answers[m.GetId()].GetFounder() }); i >= 0 && p.Record == nil {
		return answering[i].GetId()
	}
	return p.Record.GetFounder()
}

// awaitsFounder says that only the founder stands in the way of a record, or returns nil.
func (p *Plan) awaitsFounder(answers Answers) *Blocked {
	id := p.founder(answers)
	if id == "" {
		return nil
	}
	why := id + " must lead first, since only it has the adopted primary's slots, settings and access rules"
	switch {
	case !answers.has(id) || !answers[id].GetFounder() || answers[id].GetDamage() != "":
		return &Blocked{Why: why, Awaited: []string{id}}
	case !slices.ContainsFunc(p.Options, func(o Option) bool { return o.Primary == id }):
		return &Blocked{Why: why + ": keep it out of never-promote until the shard runs, and then switch over"}
	}
	return nil
}
