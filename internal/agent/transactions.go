package agent

import (
	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// serveTransactions names the long transactions that a planned move of a shard would wait for.
func (a *Agent) serveTransactions(_ transport.Peer, request *api.TransactionsRequest) (*api.Transactions, error) {
	if err := a.ofFleet(request.GetFleet()); err != nil {
		return nil, err
	}
	open := new(api.Transactions)
	if primary := shard.Primary(a.Directory.Record(request.GetShard())); primary != nil {
		question := &api.QuiesceRequest{Target: shard.Identity(a.Fleet, request.GetShard(), primary)}
		_ = a.Net.Call(repair.Endpoint(primary), question, open, a.Timing.Answer()) // the move itself reports a primary that fails
	}
	return open, nil
}
