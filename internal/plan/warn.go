package plan

import (
	"fmt"
	"maps"
	"slices"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// risk is a single failure that stops a shard.
type risk struct {
	// what is the kind of failure, and example one case of it.
	what, example string
}

// warnings says which single failures would stop shards of a group, whichever
// of their possible primaries leads.
func warnings(g Group, shards []Shard) []string {
	byShape := map[string][]risk{}
	counts, examples := map[string]int{}, map[string]string{}
	for _, s := range shards {
		key := shape(s.Spec)
		if _, known := byShape[key]; !known {
			byShape[key] = risks(s.Spec)
		}
		for _, r := range byShape[key] {
			if counts[r.what]++; counts[r.what] == 1 {
				examples[r.what] = r.example
			}
		}
	}
	var all []string
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		all = append(all, fmt.Sprintf("group %s: losing %s can stop %d of its %d shards (%s)", g.Name, what, counts[what], len(shards), examples[what]))
	}
	return all
}

// astrayWarning counts the primaries that are not where the plan would put them.
func astrayWarning(g Group, shards []Shard) []string {
	astray := slices.DeleteFunc(slices.Clone(shards), func(s Shard) bool { return !s.astray })
	if len(astray) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("group %s: %d primaries are outside prefer-cells, and apply moves none: use `cellmend switchover %s`, or drain their cell",
		g.Name, len(astray), astray[0].Spec.GetShard())}
}

// portWarning names the hosts whose ports are too few for every shard to own one.
func portWarning(cfg *config.Config, shards int) []string {
	var narrow []config.Host
	for _, cell := range cfg.Cells {
		narrow = append(narrow, slices.DeleteFunc(slices.Clone(cell.Hosts), func(h config.Host) bool { return h.Ports.Owners() >= shards })...)
	}
	if len(narrow) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d hosts have too few ports for %d shards, and refuse new replicas of the later ones: "+
		"raise each one's last port until it has 4 for each shard (%s has enough for %d)", len(narrow), shards, narrow[0].Name, narrow[0].Ports.Owners())}
}

// shape returns a key that is equal for those shards of a group that have the same risks.
func shape(spec *api.Spec) string {
	var key []byte
	leaders := candidates(spec)
	for _, m := range spec.GetCohort() {
		firstOnHost := slices.IndexFunc(spec.GetCohort(), func(other *api.Member) bool { return other.GetHost() == m.GetHost() })
		key = fmt.Append(key, m.GetCell(), " ", firstOnHost, slices.Contains(leaders, m), " ")
	}
	return string(key)
}

func risks(spec *api.Spec) []risk {
	var all []risk
	region := func(m *api.Member) string { return "region " + shard.RegionOf(spec.GetPolicy(), m.GetCell()) }
	for _, m := range spec.GetCohort() {
		losses := []struct{ what, name string }{{"cell " + m.GetCell(), m.GetCell()}, {"one host in cell " + m.GetCell(), m.GetHost()}}
		if spec.GetPolicy().GetDurability() == api.Durability_DURABILITY_CROSS_REGION {
			losses = append(losses, struct{ what, name string }{region(m), region(m)})
		}
		for _, loss := range losses {
			lost := func(m *api.Member) bool {
				return m.GetCell() == loss.name || m.GetHost() == loss.name || region(m) == loss.name
			}
			for _, primary := range candidates(spec) {
				known := slices.ContainsFunc(all, func(r risk) bool { return r.what == loss.what })
				if !known && repair.Prospects(ledBy(spec, primary), spec, nil, lost) == repair.Stops {
					all = append(all, risk{loss.what, fmt.Sprintf("%s, if %s is lost while %s leads", spec.GetShard(), loss.name, primary.GetId())})
				}
			}
		}
	}
	return all
}

// cellWarnings says how the configuration changes the fleet's cells, since it may be an old copy.
func cellWarnings(cfg *config.Config, listed []string) (all []string) {
	for _, cell := range cfg.Cells {
		if len(listed) > 0 && !slices.Contains(listed, cell.Name) {
			all = append(all, fmt.Sprintf("this adds cell %s to the fleet, so every agent's configuration must have it", cell.Name))
		}
	}
	for _, name := range listed {
		if _, err := cfg.Cell(name); err != nil {
			all = append(all, fmt.Sprintf("this takes cell %s out of the fleet, since the configuration lacks it", name))
		}
	}
	return all
}
