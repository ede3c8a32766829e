package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/internal/transport"
)

func TestACopyComesFromTheNearestSoundFollower(t *testing.T) {
	shape := Shape{Cohort: "abc", Observers: "dde", FarCells: "de", K: 1, Agents: 1}
	for receiver, source := range map[string]string{"b1": "c1", "d1": "d2", "e1": "d"} {
		tell(t, shape, func(s story) {
			s.run(2 * time.Second)
			var asked string
			s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
				if p.Method == "CopyRequest" {
					asked = p.Server.Name
				}
				return nil, false
			})
			s.corruptState(s.replica(receiver))
			s.expect(strings.HasPrefix(asked, source), "%s copied from %q", receiver, asked)
		})
	}
}

// Few seeds interrupt a copy, so a short sweep may have none.
func TestGeneratedScenariosResumeInterruptedCopies(t *testing.T) {
	for seed := range uint64(3000) {
		scenario := Generate(seed)
		if !slices.ContainsFunc(scenario.Events, func(e Event) bool { return e.Aim == Transferring }) {
			continue
		}
		result := Run(scenario, false)
		if passes(t, result); result.Reached[CopyResumed] {
			return
		}
	}
	t.Error("no seed resumed a copy")
}

func TestACopyKeepsItsSourceThroughARestartOfItsReceiver(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		var asked []string
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			if p.Method == "CopyRequest" && !p.Back {
				asked = append(asked, p.Server.Name)
			}
			return nil, p.Method == "BlocksRequest"
		})
		s.needReseed()
		s.hit(Kill, "b1", 0)
		s.run(3 * time.Second)
		s.expect(slices.Equal(asked, []string{"c1", "c1"}), "it copied from %v", asked)
		s.net.Route = s.net.route
	})
}
