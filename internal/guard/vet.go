package guard

import (
	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/transport"
)

// serveVet passes on an operator's question about a declaration that has not been applied.
func (g *Guard) serveVet(_ transport.Peer, request *api.VetRequest) (*api.Declared, error) {
	if err := g.Addressed(request.GetTarget()); err != nil {
		return nil, err
	}
	vetter, can := g.db.Features.Declarer.(engine.Vetter)
	if !can {
		return nil, api.Refuse(api.Code_CODE_INVALID, "its engine can't judge settings that it does not have")
	}
	objections, err := vetter.Vet(request)
	return &api.Declared{Objections: objections}, err
}
