package transport

import (
	"slices"

	"cellmend/api"
)

// Mux routes an endpoint's requests by their type.
type Mux struct {
	routes map[string]*route
}

// Exchange serves one encoded request at a time. Its answer is encoded before it gets
// another, so it can use the same messages each time. It must not keep the body.
type Exchange interface {
	Serve(from Peer, body []byte) (Message, error)
}

type route struct {
	roles       []Role
	newExchange func() Exchange
	idle        []Exchange
}

// maxIdleExchanges bounds those that a route keeps.
const maxIdleExchanges = 4

type exchangeFunc func(from Peer, body []byte) (Message, error)

func (f exchangeFunc) Serve(from Peer, body []byte) (Message, error) { return f(from, body) }

// Handle serves requests of one type, from peers with one of the given roles.
// All calls to Handle come before the first request.
func Handle[R any, Request interface {
	*R
	Message
}, Answer Message](m *Mux, serve func(Peer, Request) (Answer, error), roles ...Role) {
	exchange := exchangeFunc(func(from Peer, body []byte) (Message, error) {
		request := Request(new(R))
		if err := Decode(request, body); err != nil {
			return nil, err
		}
		return serve(from, request)
	})
	m.HandleBy(Request(new(R)), func() Exchange { return exchange }, roles...)
}

// HandleBy is Handle for requests like the given one, which come so often that their messages are worth using again.
func (m *Mux) HandleBy(request Message, newExchange func() Exchange, roles ...Role) {
	if m.routes == nil {
		m.routes = map[string]*route{}
	}
	m.routes[Method(request)] = &route{roles: roles, newExchange: newExchange}
}

// Serve handles one encoded request, with the endpoint's turn.
func (m *Mux) Serve(from Peer, method string, body []byte) ([]byte, *api.Refusal) {
	return m.ServeInto(nil, from, method, body)
}

// ServeInto is Serve with a buffer for the answer, which may be the body's own.
func (m *Mux) ServeInto(buffer []byte, from Peer, method string, body []byte) ([]byte, *api.Refusal) {
	r := m.routes[method]
	if r == nil {
		return nil, api.RefusalOf(api.Refuse(api.Code_CODE_INVALID, "this server takes no %q", method))
	}
	if !slices.Contains(r.roles, from.Role) {
		return nil, api.RefusalOf(api.Refuse(api.Code_CODE_DENIED, "%s has the role %q, and a %s needs one of %q", from.Name, from.Role, method, r.roles))
	}
	exchange := r.take()
	answer, err := exchange.Serve(from, body)
	if err == nil {
		buffer, err = Encode(buffer, answer)
	}
	if len(r.idle) < maxIdleExchanges {
		r.idle = append(r.idle, exchange)
	}
	if err != nil {
		return nil, api.RefusalOf(err)
	}
	return buffer, nil
}

func (r *route) take() Exchange {
	last := len(r.idle) - 1
	if last < 0 {
		return r.newExchange()
	}
	exchange := r.idle[last]
	r.idle = r.idle[:last]
	return exchange
}
