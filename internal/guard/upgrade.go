package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/promise"
	"cellmend/internal/transport"
)

func (g *Guard) converter(target *api.Identity) (engine.Converter, error) {
	keeper, err := g.backupKeeper(target)
	converter, converts := keeper.(engine.Converter)
	if err == nil && !converts {
		err = api.Refuse(api.Code_CODE_INVALID, "its engine makes no major upgrades")
	}
	return converter, err
}

// serveConvert counts as a part of step 3, so that agents see the term change get on.
func (g *Guard) serveConvert(from transport.Peer, request *api.ConvertRequest) (said *api.Preparation, err error) {
	converter, err := g.converter(request.GetChange().GetTarget())
	if err != nil {
		return nil, err
	}
	_, err = g.obey(order{
		act: api.Act_ACT_SYNC, from: from, change: request.GetChange(), permit: promise.BeforeCommit,
		carryOut: func(promise.Grant, time.Time) (err error) {
			said, err = g.catchup.Convert(converter, request)
			return err
		},
	})
	return said, err
}

func (g *Guard) serveCatalog(_ transport.Peer, request *api.CatalogRequest) (*api.CatalogPiece, error) {
	converter, err := g.converter(request.GetTarget())
	if err != nil {
		return nil, err
	}
	return converter.Catalog(request)
}
