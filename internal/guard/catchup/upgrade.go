package catchup

import (
	"errors"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// Convert has the engine prepare an upgrade's data, if the replica has just the log that the term change has settled on.
func (c *Catchup) Convert(converter engine.Converter, request *api.ConvertRequest) (*api.Preparation, error) {
	if own, until := c.Promise.Position(), shard.PositionOf(request.GetUntil()); own != until {
		return nil, api.Refuse(api.Code_CODE_INVALID, "its log ends at %s, not %s", own, until)
	}
	var fetch engine.CatalogSource
	if source, peers := request.GetSource(), c.Receiver.Peers; source.GetId() != c.ID() {
		fetch = func(offset uint64) (*api.CatalogPiece, error) {
			piece := new(api.CatalogPiece)
			question := &api.CatalogRequest{Target: c.IdentityOf(source), Term: request.GetChange().GetToken().GetTerm(), Offset: offset}
			err := peers.Call(source, transport.Prompt, question, piece, peers.BeginCall(0).Timeout)
			if errors.Is(err, transport.ErrSilent) {
				return new(api.CatalogPiece), nil // the agent decides how long to wait
			}
			return piece, err
		}
	}
	return converter.Convert(request, fetch)
}
