package operator

import (
	"context"
	"slices"

	"cellmend/api"
)

// Hold begins or ends a hold or a drain.
//
// The agent that it picks may be cut off from cells that this client can reach. So a hold, or its end, is
// given again through an agent of each cell that is still unreached. A drain needs most of the stores, and is given once.
func (c *Client) Hold(ctx context.Context, request *api.HoldRequest) (*api.HoldOutcome, error) {
	give := func(cell string) (*api.HoldOutcome, error) { return c.giveOrder(ctx, cell, request) }
	outcome, err := give(anyCell)
	if err != nil || request.GetKind() != api.HoldKind_HOLD_KIND_REPAIRS {
		return outcome, err
	}
	for _, cell := range slices.Clone(outcome.GetUnreachedCells()) {
		if !slices.Contains(outcome.GetUnreachedCells(), cell) {
			continue
		}
		if further, err := give(cell); err == nil { // otherwise the outcome names the cell
			widen(outcome, further)
		}
	}
	return outcome, nil
}

// giveOrder gives an order again if another has overtaken it, since an operator who is still waiting means it to stand.
// An agent retries a checked drain by itself.
func (c *Client) giveOrder(ctx context.Context, cell string, request *api.HoldRequest) (*api.HoldOutcome, error) {
	const tries = 3
	checked := request.GetKind() == api.HoldKind_HOLD_KIND_PRIMARIES && (!request.GetRelease() || request.IfVersion != nil)
	for try := 1; ; try++ {
		own := request.CloneVT()
		own.Asker = c.asker()
		outcome, err := change[api.HoldOutcome](ctx, c, cell, own)
		if checked || try == tries || !api.Refused(err, api.Code_CODE_BUSY) {
			return outcome, err
		}
	}
}

// widen adds what another agent has reached with the same order.
func widen(outcome, further *api.HoldOutcome) {
	both := func(x, y []string) []string {
		return slices.DeleteFunc(x, func(name string) bool { return !slices.Contains(y, name) })
	}
	outcome.UnreachedCells = both(outcome.GetUnreachedCells(), further.GetUnreachedCells())
	outcome.UnboundCells = both(outcome.GetUnboundCells(), further.GetUnreachedCells())
	outcome.UnreachedAgents = both(outcome.GetUnreachedAgents(), further.GetUnreachedAgents())
	outcome.UnreachedStores = both(outcome.GetUnreachedStores(), further.GetUnreachedStores())
	for _, store := range further.GetStored() {
		if !slices.Contains(outcome.GetStored(), store) {
			outcome.Stored = append(outcome.Stored, store)
		}
	}
	outcome.WasInForce = outcome.GetWasInForce() || outcome.GetHold().GetReleased() && further.GetWasInForce()
}
