package report

import (
	"fmt"
	"strings"

	"cellmend/internal/lab/check"
)

func needlessTable(s *check.Summary) *table {
	t := &table{Title: "Needless failovers, and what the drill measured on the machine in the 10 s before each", Head: []string{
		"machine", "count", "from s", "to s", "steal %", "worst second %", "after a stall", "longest stall ms", "causes",
	}}
	for _, name := range sorted(s.Needless.Machines) {
		m := s.Needless.Machines[name]
		t.add(name, m.Count, m.First, m.Last, m.StealPercent, m.WorstStealPercent, m.AfterStall, m.LongestStall, counts(m.Causes))
	}
	if len(t.Rows) > 1 {
		t.add("all", s.NeedlessFailovers, "", "", "", "", "", "", counts(s.Needless.Causes))
	}
	return t
}

func counts(byName map[string]int) string {
	var words []string
	for _, name := range sorted(byName) {
		words = append(words, fmt.Sprint(name, " ", byName[name]))
	}
	return strings.Join(words, ", ")
}
