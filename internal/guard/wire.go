package guard

import (
	"bytes"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// Register serves the replica API, and the requests of other replicas.
func (g *Guard) Register(mux *transport.Mux) {
	agent, host := transport.RoleAgent, transport.RoleHost
	operator, viewer := transport.RoleOperator, transport.RoleViewer
	transport.Handle(mux, admitting(g, g.serveStatus), agent, operator, viewer, host)
	transport.Handle(mux, admitting(g, g.serveLocate), agent, operator, viewer, host, transport.RoleClient, transport.RoleStore)
	transport.Handle(mux, g.serveMend, agent)
	transport.Handle(mux, g.serveFence, agent)
	transport.Handle(mux, g.serveSync, agent)
	transport.Handle(mux, g.serveShowPlacement, host)
	transport.Handle(mux, admitting(g, g.serveConfirm), host)
	mux.HandleBy(new(api.FetchRequest), func() transport.Exchange { return &fetchExchange{g: g} }, host)
	transport.Handle(mux, admitting(g, g.servePull), host)
	transport.Handle(mux, admitting(g, g.serveCopy), host)
}

// admitting serves a host only if the shard is placed on it, and only in the name of its own replica.
func admitting[R, A any](g *Guard, serve func(transport.Peer, R) (A, error)) func(transport.Peer, R) (A, error) {
	return func(caller transport.Peer, request R) (none A, _ error) {
		if caller.Role != transport.RoleHost {
			return serve(caller, request)
		}
		var sender *api.Member
		if named, is := any(request).(interface{ GetFrom() string }); is {
			sender = &api.Member{Id: named.GetFrom(), Host: caller.Name}
		}
		if err := g.callers.Admit(g.record(), caller.Name, sender); err != nil {
			return none, err
		}
		return serve(caller, request)
	}
}

// AdmitHost implements Gate.
func (g *Guard) AdmitHost(host string) error { return g.callers.Admit(g.record(), host, nil) }

func (g *Guard) serveShowPlacement(caller transport.Peer, request *api.ShowPlacementRequest) (*api.Empty, error) {
	return new(api.Empty), g.callers.Show(g.record(), caller.Name, request.GetPlacement())
}

// A write's two messages are used again and again. Among hundreds of replicas every line
// of a process's memory is cold, and allocating their parts was a tenth of a write's cost.

// batchBuffer is a Batch with room for its parts. Of those, only a chunk's data may be kept.
type batchBuffer struct {
	batch     api.Batch
	chunk     api.Chunk
	end, last api.Position
	stamp     api.Stamp
}

// ending returns an empty batch from a log that ends at a position.
func (b *batchBuffer) ending(end shard.Position) *api.Batch {
	*b = batchBuffer{}
	b.batch.End = setPosition(&b.end, end)
	return &b.batch
}

// blank returns a batch to be decoded into, which received must follow.
func (b *batchBuffer) blank() *api.Batch {
	batch := b.ending(shard.Position{})
	batch.Chunk, b.chunk.Last, batch.Stamp = &b.chunk, &b.last, &b.stamp
	return batch
}

func (b *batchBuffer) received() {
	if len(b.chunk.GetData()) == 0 {
		b.batch.Chunk = nil
	}
}

func setPosition(into *api.Position, p shard.Position) *api.Position {
	into.Term, into.Index = p.Term, p.Index
	return into
}

// fetchBuffer is a FetchRequest with room for its parts.
type fetchBuffer struct {
	request  api.FetchRequest
	position api.Position
	want     api.Want
	stamp    api.Stamp
}

// between returns an empty request from a replica to another.
func (b *fetchBuffer) between(from *api.Member, target *api.Identity) *api.FetchRequest {
	*b = fetchBuffer{}
	r := &b.request
	r.Target, r.From, r.Position, r.Want, r.Stamp = target, from, &b.position, &b.want, &b.stamp
	return r
}

// fetchExchange serves one fetch at a time.
type fetchExchange struct {
	g      *Guard
	fetch  fetchBuffer
	answer batchBuffer
	// names is the last request's target and sender, encoded. They come first, and the next request most likely has the same.
	names []byte
}

// Serve implements transport.Exchange.
func (x *fetchExchange) Serve(caller transport.Peer, body []byte) (transport.Message, error) {
	from, target := x.fetch.request.GetFrom(), x.fetch.request.GetTarget()
	rest, same := bytes.CutPrefix(body, x.names)
	if same = same && len(x.names) > 0; !same {
		from, target, rest, x.names = nil, nil, body, nil
	}
	request := x.fetch.between(from, target)
	if err := transport.Decode(request, rest); err != nil {
		return nil, err
	}
	if !same && request.GetTarget() != nil && request.GetFrom() != nil {
		x.names, _ = (&api.FetchRequest{Target: request.GetTarget(), From: request.GetFrom()}).MarshalVT() // with none, the next is decoded whole
	}
	if err := x.g.callers.Admit(x.g.record(), caller.Name, request.GetFrom()); err != nil {
		return nil, err
	}
	return x.g.serveFetch(request, &x.answer)
}
