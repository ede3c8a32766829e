package guard

import (
	"bytes"

	"cellmend/api"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/transport"
)

// fetchExchange serves one fetch at a time.
type fetchExchange struct {
	g      *Guard
	fetch  transfer.FetchBuffer
	answer transfer.BatchBuffer
	// names is the last request's target and sender, encoded. They come first, and the next request most likely has the same.
	names []byte
}

// Serve implements transport.Exchange.
func (x *fetchExchange) Serve(caller transport.Peer, body []byte) (transport.Message, error) {
	from, target := x.fetch.Request().GetFrom(), x.fetch.Request().GetTarget()
	rest, same := bytes.CutPrefix(body, x.names)
	if same = same && len(x.names) > 0; !same {
		from, target, rest, x.names = nil, nil, body, nil
	}
	request := x.fetch.Between(from, target)
	if err := transport.Decode(request, rest); err != nil {
		return nil, err
	}
	if !same && request.GetTarget() != nil && request.GetFrom() != nil {
		names := &api.FetchRequest{Target: request.GetTarget(), From: request.GetFrom()}
		x.names, _ = names.MarshalVT() // with none, the next is decoded whole
	}
	if err := x.g.callers.Admit(x.g.promise.Record(), caller.Name, request.GetFrom()); err != nil {
		return nil, err
	}
	return x.g.serveFetch(request, &x.answer)
}

func (g *Guard) serveFetch(request *api.FetchRequest, answer *transfer.BatchBuffer) (*api.Batch, error) {
	if err := g.Addressed(request.GetTarget()); err != nil {
		return nil, err
	}
	if l := g.leader; l != nil && l.Term() == request.GetTerm() {
		if batch, err := l.Fetch(request, answer); batch != nil || err != nil {
			return batch, err
		}
	}
	return &api.Batch{NotLeading: true, Record: g.promise.NewerRecord(request.GetTerm())}, nil
}

func (g *Guard) serveFeed(_ transport.Peer, request *api.FeedRequest) (*api.Batch, error) {
	return g.follower.Giver.Serve(request)
}
