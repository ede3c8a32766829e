package operator_test

import (
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/console/operator"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/store/storetest"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
	"cellmend/internal/version"
)

const (
	promotable = api.SiteState_SITE_STATE_PROMOTABLE
	promoted   = api.SiteState_SITE_STATE_PROMOTED
	stranded   = api.SiteState_SITE_STATE_STRANDED
)

// site stands for an agent with one shard. Its functions are given the number of the request, from 1.
type site struct {
	state   func(survey uint64) api.SiteState
	promote func(try int, request *api.PromoteRequest) error
}

// begin takes the first survey. Each survey's waiver keeps the log up to that survey's number.
func (s site) begin(t *testing.T, patience time.Duration) (*operator.Promotion, *api.SiteSurvey) {
	fleet, err := storetest.New(t.TempDir(), 1, "west")
	must(t, err)
	t.Cleanup(func() { _ = fleet.Close() })
	turns, mux := sched.NewReal(), new(transport.Mux)
	t.Cleanup(turns.Stop)
	var surveys, eras uint64
	var tries int
	transport.Handle(mux, func(transport.Peer, *api.HelloRequest) (*api.Hello, error) {
		return &api.Hello{Ready: true, GlobalStoreUp: true, CellStoreUp: true, Level: version.Level}, nil
	}, transport.RoleOperator)
	transport.Handle(mux, func(transport.Peer, *api.BeginEraRequest) (*api.Era, error) {
		eras++
		return &api.Era{Number: eras}, nil
	}, transport.RoleOperator)
	transport.Handle(mux, func(transport.Peer, *api.SiteRequest) (*api.SiteSurvey, error) {
		surveys++
		line := &api.SiteShard{Shard: "s1", State: s.state(surveys), Waiver: &api.Waiver{Keep: &api.Position{Index: surveys}}}
		return &api.SiteSurvey{Shards: []*api.SiteShard{line}}, nil
	}, transport.RoleOperator)
	transport.Handle(mux, func(_ transport.Peer, request *api.PromoteRequest) (*api.Repair, error) {
		tries++
		return new(api.Repair), s.promote(tries, request)
	}, transport.RoleOperator)
	agent := fleet.Config.Agents()[0]
	creds, err := pki.Load(fleet.Config.Certs, fleet.Config.Fleet, agent.GetName())
	must(t, err)
	server, err := mtls.Listen(agent.GetAddr(), creds)
	must(t, err)
	t.Cleanup(server.Close)
	server.Add(agent.GetName(), turns, mux)
	client, err := operator.Dial(fleet.Config)
	must(t, err)
	t.Cleanup(client.Close)

	request := &api.SiteRequest{Site: &api.Region{Name: "west", Cells: []string{"west"}}}
	var survey *api.SiteSurvey
	must(t, answered(func() (err error) { survey, err = client.SurveySite(t.Context(), request); return err }))
	return client.NewPromotion(request, survey, patience), survey
}

func carryOn(t *testing.T, run *operator.Promotion) (more *api.SiteSurvey) {
	t.Helper()
	must(t, answered(func() (err error) { more, err = run.Continue(t.Context()); return err }))
	return more
}

func TestAPromotionThatWasCommittedCountsThoughItsAnswerWasAnError(t *testing.T) {
	t.Parallel()
	state := promotable
	run, survey := site{
		state: func(uint64) api.SiteState { return state },
		promote: func(int, *api.PromoteRequest) error {
			state = promoted
			return api.Refuse(api.Code_CODE_UNAVAILABLE, "its primary has not taken the announcement")
		},
	}.begin(t, time.Minute)
	if carryOn(t, run); operator.Unpromoted(survey) != 0 {
		t.Errorf("the outcome is %v", survey)
	}
}

func TestAPromotionIsTriedAgainOnlyAtTheStakesThatWereShown(t *testing.T) {
	t.Parallel()
	run, survey := site{
		state: func(uint64) api.SiteState { return promotable },
		promote: func(try int, request *api.PromoteRequest) error {
			if request.GetWaiver().GetKeep().GetIndex() != 1 {
				t.Errorf("try %d has a later survey's waiver", try)
			}
			if try <= 5 {
				return api.Refuse(api.Code_CODE_UNAVAILABLE, "a replica is busy")
			}
			return nil
		},
	}.begin(t, time.Minute)
	if more := carryOn(t, run); len(more.GetShards()) != 0 || operator.Unpromoted(survey) != 0 {
		t.Errorf("the outcome is %v, with %v to agree to", survey, more)
	}
}

func TestAShardThatMissedTheSurveyIsShownBeforeItIsPromoted(t *testing.T) {
	t.Parallel()
	run, survey := site{
		state: func(survey uint64) api.SiteState {
			if survey <= 2 {
				return stranded
			}
			return promotable
		},
		promote: func(_ int, request *api.PromoteRequest) error {
			if request.GetEra() != 1 {
				t.Errorf("one run began %d eras", request.GetEra())
			}
			return nil
		},
	}.begin(t, time.Minute)
	if more := carryOn(t, run); len(operator.InState(more, promotable)) != 1 {
		t.Fatalf("the operator is shown %v", more)
	}
	if carryOn(t, run); operator.Unpromoted(survey) != 0 {
		t.Errorf("the outcome is %v", survey)
	}
}

func TestAPromotionThatGetsNowhereEndsWithTheReason(t *testing.T) {
	t.Parallel()
	run, survey := site{
		state: func(uint64) api.SiteState { return promotable },
		promote: func(int, *api.PromoteRequest) error {
			return api.Refuse(api.Code_CODE_UNAVAILABLE, "a replica is gone")
		},
	}.begin(t, 300*time.Millisecond)
	if carryOn(t, run); operator.Unpromoted(survey) != 1 || !strings.Contains(survey.GetShards()[0].GetReason(), "a replica is gone") {
		t.Errorf("the outcome is %v", survey)
	}
}
