package plan

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"cellmend/internal/shard"
)

// Summary is a Plan as an operator reads it.
type Summary struct {
	Shards      int            `json:"shards"`
	NewReplicas int            `json:"new_replicas"`
	Cells       []CellSummary  `json:"cells"`
	Changes     []ShardSummary `json:"changes"`
	Warnings    []string       `json:"warnings"`
	Differences []Difference   `json:"differences,omitempty"`
	// Withdraw names the replicas of shards that were never created.
	Withdraw []string `json:"withdraw,omitempty"`
}

// CellSummary is what a cell will hold.
type CellSummary struct {
	Name           string `json:"name"`
	Hosts          int    `json:"hosts"`
	Replicas       int    `json:"replicas"`
	FirstPrimaries int    `json:"first_primaries"`
	MostOnOneHost  int    `json:"most_on_one_host"`
}

// ShardSummary is what changes in one shard.
type ShardSummary struct {
	Shard   string   `json:"shard"`
	Group   string   `json:"group"`
	Changes []string `json:"changes"`
	// Add gives each new replica's host.
	Add    map[string]string `json:"add,omitempty"`
	Retire []string          `json:"retire,omitempty"`
}

// Summarize describes a plan that has yet to be carried out.
func (p *Plan) Summarize() Summary {
	summary := Summary{Shards: len(p.Shards), Changes: []ShardSummary{}, Warnings: append([]string{}, p.Warnings...)}
	summary.Differences = p.differences()
	for _, r := range p.Withdraw {
		summary.Withdraw = append(summary.Withdraw, r.GetMember().GetId())
	}
	hosts, primaries := map[string]map[string]int{}, map[string]int{}
	for _, s := range p.Shards {
		change := ShardSummary{Shard: s.Spec.GetShard(), Group: s.Spec.GetGroup(), Changes: s.Changes, Add: map[string]string{}, Retire: s.Retire}
		if len(s.Changes) == 0 && len(s.Place) > 0 {
			change.Changes = []string{"observers"}
		}
		for _, r := range s.Replicas {
			m := r.GetMember()
			if hosts[m.GetCell()] == nil {
				hosts[m.GetCell()] = map[string]int{}
			}
			hosts[m.GetCell()][m.GetHost()]++
			if m.GetAddr() == "" {
				change.Add[m.GetId()] = m.GetHost()
			}
		}
		record := ledBy(s.Spec, nil)
		primaries[shard.Member(record, s.Spec.GetFirstPrimary()).GetCell()]++
		if summary.NewReplicas += len(change.Add); len(change.Changes) > 0 {
			summary.Changes = append(summary.Changes, change)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(hosts)) {
		cell := CellSummary{Name: name, Hosts: len(hosts[name]), FirstPrimaries: primaries[name]}
		for _, n := range hosts[name] {
			cell.Replicas, cell.MostOnOneHost = cell.Replicas+n, max(cell.MostOnOneHost, n)
		}
		summary.Cells = append(summary.Cells, cell)
	}
	return summary
}

// shownChanges bounds the shards that Print lists.
const shownChanges = 20

// Print writes the summary for a terminal.
func (s Summary) Print(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CELL\tHOSTS\tREPLICAS\tFIRST PRIMARIES\tMOST ON ONE HOST")
	for _, c := range s.Cells {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\n", c.Name, c.Hosts, c.Replicas, c.FirstPrimaries, c.MostOnOneHost)
	}
	if len(s.Changes) > 0 {
		fmt.Fprintln(table, "\nSHARD\tGROUP\tCHANGE\tREPLICAS")
	}
	for _, c := range s.Changes[:min(len(s.Changes), shownChanges)] {
		var moves []string
		for _, id := range slices.Sorted(maps.Keys(c.Add)) {
			moves = append(moves, id+" on "+c.Add[id])
		}
		for _, id := range c.Retire {
			moves = append(moves, "retire "+id)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", c.Shard, c.Group, strings.Join(c.Changes, ", "), strings.Join(moves, ", "))
	}
	if more := len(s.Changes) - shownChanges; more > 0 {
		fmt.Fprintf(table, "and %d more, which --json lists\n", more)
	}
	for _, d := range s.Differences[:min(len(s.Differences), shownChanges)] {
		where := fmt.Sprintf("%d shards", len(d.Shards))
		if len(d.Shards) == 1 {
			where = d.Shards[0]
		}
		fmt.Fprintf(table, "\nIn %s of group %s:\n  %s\n", where, d.Group, strings.Join(d.Lines, "\n  "))
	}
	fmt.Fprintf(table, "\n%d of %d shards change, with %d new replicas.\n", len(s.Changes), s.Shards, s.NewReplicas)
	if len(s.Withdraw) > 0 {
		fmt.Fprintf(table, "%d replicas of shards that were never created are withdrawn, such as %s.\n", len(s.Withdraw), s.Withdraw[0])
	}
	for _, warning := range s.Warnings {
		fmt.Fprintln(table, "Warning:", warning)
	}
	return table.Flush()
}
