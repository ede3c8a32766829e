package agent

import (
	"cellmend/api"
	"cellmend/internal/shard"
)

// Vouch elects a primary on an operator's word that the disks of some runs were not put back. The word is for one record.
func (a *Agent) Vouch(name, by string, term uint64, runs shard.Vouched) (*api.Repair, error) {
	if err := a.mayChangeTerm(name); err != nil {
		return nil, err
	}
	seen := a.inspector.inspectAll(name, a.Timing.Answer())
	if now := seen.Record.GetTerm(); term != now || seen.Serving() {
		return nil, api.Refuse(api.Code_CODE_INVALID, "%s has gone on by itself, and is in term %s now; nothing was changed", name, shard.FormatTerm(now))
	}
	return a.command(seen, a.planner(seen).Vouch(runs), by)
}
