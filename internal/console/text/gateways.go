package text

import (
	"maps"
	"slices"

	"cellmend/api"
)

// gatewaysDown says which gateways are down, by the engine whose clients they serve.
func (p *page) gatewaysDown(o *api.Overview) {
	all, down := map[string]int{}, map[string][]string{}
	for _, g := range o.GetGateways() {
		if all[g.GetEngine()]++; g.GetReach() == api.Reach_REACH_DOWN {
			down[g.GetEngine()] = append(down[g.GetEngine()], g.GetName())
		}
	}
	for _, engine := range slices.Sorted(maps.Keys(down)) {
		if names := down[engine]; len(names) < all[engine] {
			p.line("%d of %d %s gateways DOWN: %s.", len(names), all[engine], engine, some(names))
		} else {
			p.line("EVERY %s gateway is DOWN (%s), so no client gets in through one.", engine, some(names))
		}
	}
}

func (p *page) gateways(o *api.Overview) {
	var rows [][]string
	for _, g := range o.GetGateways() {
		state, since := "UNKNOWN", ""
		if g.GetReach() == api.Reach_REACH_UP {
			state = "up"
		} else if g.GetReach() == api.Reach_REACH_DOWN {
			state, since = "DOWN", age(o.GetNowUnixMs(), g.GetSinceUnixMs())
		}
		rows = append(rows, []string{g.GetName(), g.GetEngine(), g.GetCell(), g.GetAddr(), state, since, g.GetProblem()})
	}
	p.table("GATEWAY ENGINE CELL ADDRESS STATE FOR PROBLEM", rows)
}
