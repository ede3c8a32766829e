package guard

import (
	"cellmend/api"
	"cellmend/internal/transport"
)

// serveQuiesce passes on an agent's request to let the clients' transactions end. It comes before a planned move's fence.
func (g *Guard) serveQuiesce(_ transport.Peer, request *api.QuiesceRequest) (*api.Transactions, error) {
	if err := g.Addressed(request.GetTarget()); err != nil {
		return nil, err
	}
	quiescer := g.db.Features.Quiescer
	switch term := request.GetTerm(); {
	case quiescer == nil:
		return &api.Transactions{Quiet: true}, nil
	case g.leader == nil || term != 0 && term <= g.promise.Term():
		return nil, api.Refuse(api.Code_CODE_NOT_LEADING, "it is no longer the primary that was to be moved")
	}
	defer g.Changed() // a long hold is reported
	return quiescer.Quiesce(request)
}
