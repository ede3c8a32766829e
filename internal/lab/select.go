package lab

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// maxParallel bounds the parts that are worked on at once.
const maxParallel = 256

// each calls f on every item, many at once, and returns the first error.
func each[T any](items []T, f func(T) error) error {
	if len(items) == 1 {
		return f(items[0])
	}
	var group errgroup.Group
	group.SetLimit(maxParallel)
	for _, item := range items {
		group.Go(func() error { return f(item) })
	}
	return group.Wait()
}

func distinct[T comparable](items []T) []T {
	seen := make(map[T]bool, len(items))
	var kept []T
	for _, item := range items {
		if !seen[item] {
			seen[item], kept = true, append(kept, item)
		}
	}
	return kept
}

// pick resolves selectors, as Lab.Processes describes them.
func (s *supervisor) pick(selectors []string) ([]*part, error) {
	var picked []*part
	for _, selector := range selectors {
		parts, err := s.pickOne(strings.ToLower(selector))
		if err != nil {
			return nil, err
		}
		picked = append(picked, parts...)
	}
	return distinct(picked), nil
}

func (s *supervisor) pickOne(selector string) ([]*part, error) {
	name, narrow, narrowed := strings.Cut(selector, "/")
	role := narrow == rolePrimary || narrow == roleFollower
	if narrowed && !role && narrow != allKinds && !isKind(narrow) {
		return nil, fmt.Errorf("%q: after a slash comes a kind, all, primary or follower", selector)
	}
	candidates := s.roster.all
	if wanted := slices.DeleteFunc([]string{name, narrow}, func(w string) bool { return !isKind(w) }); len(wanted) > 0 && Kind(wanted[0]) != Replica {
		candidates = func() []*part { return s.roster.fixed }
	}
	var parts []*part
	switch {
	case name == wholeFleet:
		parts = candidates()
	case isKind(name):
		parts = filter(candidates(), func(p *part) bool { return p.Kind == Kind(name) })
	case slices.ContainsFunc(s.layout.Topology.Cells, func(c Cell) bool { return c.Name == name }):
		parts = filter(candidates(), func(p *part) bool { return p.Cell == name })
	default:
		if p := s.roster.find(name); p == nil {
			parts = s.roster.shard(name)
		} else if parts = []*part{p}; narrowed && p.Kind == Host {
			parts = append(parts, s.roster.on(p)...)
		}
		if len(parts) == 0 {
			return nil, fmt.Errorf("the lab has no process, shard, cell or kind named %q: `cellmend lab ps` lists them", name)
		}
	}
	switch {
	case role:
		return s.withRole(ofKind(parts, Replica), narrow == rolePrimary)
	case isKind(narrow):
		return ofKind(parts, Kind(narrow)), nil
	}
	return parts, nil
}

func ofKind(parts []*part, kinds ...Kind) []*part {
	return filter(parts, func(p *part) bool { return slices.Contains(kinds, p.Kind) })
}

// withRole keeps the replicas that their shards' newest records name as primary, or the others.
func (s *supervisor) withRole(replicas []*part, primary bool) ([]*part, error) {
	var shards []string
	for _, p := range replicas {
		shards = append(shards, p.Shard)
	}
	var primaries sync.Map
	err := each(distinct(shards), func(shard string) error {
		var running []Process
		for _, p := range s.roster.shard(shard) {
			if !s.isFrozen(p) {
				running = append(running, p.Process)
			}
		}
		record, err := s.probe.newestRecord(s.life, shard, running)
		primaries.Store(record.GetPrimary(), true)
		return err
	})
	return filter(replicas, func(p *part) bool {
		_, leads := primaries.Load(p.Name)
		return leads == primary
	}), err
}

func (s *supervisor) processes(selectors []string) ([]Process, error) {
	if len(selectors) == 0 {
		selectors = []string{wholeFleet}
	}
	parts, err := s.pick(selectors)
	if err != nil {
		return nil, err
	}
	parts = ofKind(parts, processKinds()...)
	processes := make([]Process, len(parts))
	for i, p := range parts {
		processes[i] = p.Process
		processes[i].PID = s.pid(p)
		processes[i].Frozen = processes[i].PID != 0 && s.isFrozen(p)
	}
	return processes, nil
}
