package roster

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

const (
	// reportsLast outlasts a request that is held, and the search for another agent.
	reportsLast = 3 * longestWait
	maxProblem  = 500
	maxFiles    = 2
)

// Server gives an agent's roster to those that follow it, and remembers what they say of themselves. It is safe for concurrent use.
type Server struct {
	keeper *Keeper
	creds  *pki.Credentials

	mu    sync.Mutex
	heard map[string]heard
}

type heard struct {
	report *api.PartReport
	at     time.Time
}

// Serve registers the request for the roster. No request is held after ctx has ended.
func Serve(ctx context.Context, mux *transport.Mux, turns sched.Scheduler, k *Keeper, creds *pki.Credentials) *Server {
	s := &Server{keeper: k, creds: creds, heard: map[string]heard{}}
	transport.Handle(mux, func(from transport.Peer, request *api.RosterRequest) (answer *api.RosterAnswer, err error) {
		turns.Outside(func() { answer, err = s.answer(ctx, from, request) })
		return answer, err
	}, transport.RoleAgent, transport.RoleHost, transport.RoleStore, pki.RoleGateway, transport.RoleOperator, transport.RoleViewer, transport.RoleClient)
	return s
}

func (s *Server) answer(ctx context.Context, from transport.Peer, request *api.RosterRequest) (*api.RosterAnswer, error) {
	now := s.keeper.State()
	if request.GetFleet() != now.Config.Fleet {
		return nil, api.Refuse(api.Code_CODE_WRONG_IDENTITY, "%s belongs to the fleet %q", s.keeper.Name, now.Config.Fleet)
	}
	if said := request.GetReport(); pki.IsServer(from.Role) {
		cut := func(text string) string { return strings.ToValidUTF8(text[:min(len(text), maxProblem)], "") }
		report := &api.PartReport{
			Name: from.Name, Digest: cut(said.GetDigest()), Learned: said.GetLearned(),
			Problem: cut(said.GetProblem()), Revoked: said.GetRevoked(), UnderWay: said.GetUnderWay(),
		}
		for _, file := range said.GetFiles()[:min(len(said.GetFiles()), maxFiles)] {
			report.Files = append(report.Files, cut(file))
		}
		s.mu.Lock()
		s.heard[from.Name] = heard{report, time.Now()}
		s.mu.Unlock()
	}
	if request.GetSeen() == now.digest {
		select {
		case <-now.Changed:
		case <-time.After(min(time.Duration(request.GetWaitMs())*time.Millisecond, longestWait)):
		case <-ctx.Done():
			return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "%s is stopping", s.keeper.Name)
		}
		now = s.keeper.State()
	}
	answer := &api.RosterAnswer{Digest: now.digest, Revoked: uint32(s.creds.Revoked())}
	if request.GetSeen() != now.digest {
		answer.Roster = now.Roster
	}
	if from.Role == transport.RoleOperator {
		answer.Parts = now.Config.Parts()
		for _, report := range s.Reports() {
			answer.Files = append(answer.Files, report.GetFiles()...)
		}
		answer.Files = slices.Compact(slices.Sorted(slices.Values(answer.GetFiles())))
	}
	return answer, nil
}

// Reports returns the agent's own report, and then those that it has heard lately.
func (s *Server) Reports() []*api.PartReport {
	reports := []*api.PartReport{s.keeper.report(s.creds)}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.heard, func(_ string, h heard) bool { return time.Since(h.at) > reportsLast })
	for _, name := range slices.Sorted(maps.Keys(s.heard)) {
		report := s.heard[name].report.CloneVT()
		report.AgeMs = uint32(time.Since(s.heard[name].at).Milliseconds())
		reports = append(reports, report)
	}
	return reports
}
