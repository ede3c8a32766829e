package repair

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
)

// NeverPromoted reports whether the spec bars the replica, its host or its cell from leading, or a replica whose heir it is.
// The promotion of a site, which may be nil, lifts the bar on its cells.
func NeverPromoted(spec *api.Spec, heirs []*api.Heir, site *api.Site, m *api.Member) bool {
	return slices.ContainsFunc(spec.GetNeverPromote(), func(name string) bool {
		return name == m.GetHost() || name == m.GetCell() && !shard.In(site.GetRegion(), m) || goesBy(heirs, m.GetId(), name)
	})
}

func goesBy(heirs []*api.Heir, id, name string) bool {
	return id == name || slices.ContainsFunc(heirs, func(h *api.Heir) bool { return h.GetReplica() == id && h.GetOf() == name })
}

// heirs lists the record's, and the replacements that are about to become heirs. Only a replacement's
// own cell knows whose place it takes, so the record must tell the others.
func (p Planner) heirs() []*api.Heir {
	heirs := slices.Clone(p.Record.GetHeirs())
	for _, reg := range p.Registered {
		for _, name := range p.Spec.GetNeverPromote() {
			if id := reg.GetMember().GetId(); goesBy(heirs, reg.GetReplaces(), name) && !goesBy(heirs, id, name) {
				heirs = append(heirs, &api.Heir{Replica: id, Of: name})
			}
		}
	}
	return heirs
}

// heirsIn returns those that a record still needs: its members, and the waived, who may return or be replaced.
func (p *Plan) heirsIn(next *api.Record) []*api.Heir {
	return slices.DeleteFunc(slices.Clone(p.heirs), func(h *api.Heir) bool {
		id := h.GetReplica()
		return shard.Member(next, id) == nil && !slices.Contains(next.GetWaived(), id) && !p.Waiver.expels(id)
	})
}
