package console

import (
	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// Sites is the agent's commands for the loss of a region.
type Sites interface {
	Survey(request *api.SiteRequest) (*api.SiteSurvey, error)
	Promoted(group string) (*api.SiteSurvey, error)
	Promote(request *api.PromoteRequest, by string) (*api.Repair, error)
	CheckMoveBack(shard string) error
	MoveBack(shard, by string) (*api.Repair, error)
}

// siteAPI serves those commands.
type siteAPI struct{ console *Console }

func (s siteAPI) register(mux *transport.Mux) {
	transport.Handle(mux, anyone(s.survey), transport.RoleOperator)
	transport.Handle(mux, anyone(s.promoted), transport.RoleOperator)
	transport.Handle(mux, s.beginEra, transport.RoleOperator)
	transport.Handle(mux, s.promote, transport.RoleOperator)
	transport.Handle(mux, s.moveBack, transport.RoleOperator)
}

func (s siteAPI) check(fleet string) error {
	if err := s.console.checkFleet(fleet); err != nil {
		return err
	}
	return s.console.checkReady()
}

func (s siteAPI) survey(request *api.SiteRequest) (*api.SiteSurvey, error) {
	if err := s.check(request.GetFleet()); err != nil {
		return nil, err
	}
	if request.GetSite().GetName() == "" {
		return nil, api.Refuse(api.Code_CODE_INVALID, "the request names no site")
	}
	return s.console.Sites.Survey(request)
}

func (s siteAPI) promoted(request *api.PromotedRequest) (*api.SiteSurvey, error) {
	if err := s.check(request.GetFleet()); err != nil {
		return nil, err
	}
	return s.console.Sites.Promoted(request.GetGroup())
}

func (s siteAPI) beginEra(from transport.Peer, request *api.BeginEraRequest) (*api.Era, error) {
	global := s.console.Global
	return carryOut(s.console, from, order{request.GetAsker(), &api.Repair{Fault: "begin-era"}}, func(string) (*api.Era, *api.Repair, error) {
		if !global.AwaitEra(0) {
			return nil, nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "refused: a promotion needs the global lock, and the global store is down (%s). "+
				"Nothing was changed. If it was lost with the region, restore it at the site with `cellmend store restore`", global.Health().GetProblem())
		}
		era, err := global.BeginEra()
		return &api.Era{Number: era}, nil, err
	})
}

func (s siteAPI) promote(from transport.Peer, request *api.PromoteRequest) (*api.Repair, error) {
	s.console.Global.AwaitEra(request.GetEra()) // the store is down for a moment as the era begins
	o := order{request.GetAsker(), &api.Repair{Fault: shard.PromotedCause, Shard: request.GetShard()}}
	return s.console.changeTerm(from, o, func(by string) (*api.Repair, error) { return s.console.Sites.Promote(request, by) })
}

func (s siteAPI) moveBack(from transport.Peer, request *api.MoveBackRequest) (*api.Repair, error) {
	// The command asks again and again while replicas catch up, which must not fill the history.
	if err := s.console.Sites.CheckMoveBack(request.GetShard()); err != nil {
		return nil, err
	}
	o := order{request.GetAsker(), &api.Repair{Fault: shard.MovedBackCause, Shard: request.GetShard()}}
	return s.console.changeTerm(from, o, func(by string) (*api.Repair, error) { return s.console.Sites.MoveBack(request.GetShard(), by) })
}
