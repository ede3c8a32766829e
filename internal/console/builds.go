package console

import (
	"cmp"
	"maps"
	"slices"

	"cellmend/api"
	"cellmend/internal/config"
)

// build is the version of the agent's program, or "" if it did not answer.
func (t *agentReport) build() string {
	if !t.fresh() {
		return ""
	}
	return t.said.GetBuild()
}

// buildLines counts the agents, hosts and replicas by the version that they run now.
func (v *view) buildLines(cfg *config.Config) []*api.BuildLine {
	lines, hosts := map[string]*api.BuildLine{}, map[string]string{}
	line := func(build string) *api.BuildLine {
		if build = cmp.Or(build, "unknown"); lines[build] == nil {
			lines[build] = &api.BuildLine{Build: build}
		}
		return lines[build]
	}
	for _, agent := range v.agents {
		if line(agent.build()).Agents++; agent.current() {
			for _, host := range agent.said.GetHosts() {
				hosts[host.GetName()] = host.GetBuild()
			}
		}
	}
	for _, cell := range cfg.Cells {
		for _, host := range cell.Hosts {
			line(hosts[host.Name]).Hosts++
		}
	}
	for _, s := range v.shards {
		for r := range s.present {
			if !r.fresh {
				r.build = ""
			}
			line(r.build).Replicas++
		}
	}
	return slices.SortedFunc(maps.Values(lines), func(a, b *api.BuildLine) int { return cmp.Compare(a.GetBuild(), b.GetBuild()) })
}
