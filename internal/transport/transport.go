// Package transport carries requests and their answers between processes.
//
// Everything is one request and one answer. A server pushes by holding a
// request until it has something to say. Requests may be lost, delayed,
// repeated and reordered, and each is handled in a coroutine of its own.
package transport

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"cellmend/api"
)

// A call that fails with either of these may or may not have been handled.
var (
	// ErrDown means that nothing by that name listens at the address: the
	// connection was refused, or it closed and a redial was refused.
	ErrDown = errors.New("connection refused")
	// ErrSilent means that no answer came: the timeout ran out, or the
	// connection closed while something still listens.
	ErrSilent = errors.New("no answer")
)

// Message is a request or an answer.
type Message interface {
	proto.Message
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// Endpoint is a replica, host or agent by name. Several may share an address.
type Endpoint struct {
	Name string
	Addr string
	Lane Lane
}

// Lane is how a call travels. It changes only how soon an answer comes.
type Lane uint8

const (
	// Prompt is for small messages, such as those that show who is alive.
	Prompt Lane = iota
	// Bulk is for large ones, which then hold up no prompt call.
	Bulk
	// Fresh is Prompt for a call that can't wait for a connection to recover from
	// an outage. It makes a new one, unless the present one has just been answered.
	Fresh
)

// By returns the endpoint as reached by a lane.
func (e Endpoint) By(lane Lane) Endpoint {
	e.Lane = lane
	return e
}

// Network makes calls on behalf of one scheduler's coroutines.
type Network interface {
	// Call yields until answer is filled in, for timeout at most. An error is
	// ErrDown, ErrSilent or the server's *api.Refusal, perhaps wrapped.
	Call(to Endpoint, request, answer Message, timeout time.Duration) error
}

// Role is what a certificate allows.
type Role string

// The roles.
const (
	RoleStore    Role = "store"
	RoleAgent    Role = "agent"
	RoleHost     Role = "host" // and its replicas
	RoleOperator Role = "operator"
	RoleViewer   Role = "viewer"
	RoleClient   Role = "client"
)

// Peer is the authenticated sender of a request.
type Peer struct {
	Name string
	Role Role
	Cell string
}

// Mux routes an endpoint's requests by their type.
type Mux struct {
	routes map[string]route
}

type route struct {
	roles []Role
	serve func(from Peer, body []byte) (Message, error)
}

// Method names the method that a request calls.
func Method(request Message) string {
	return string(request.ProtoReflect().Descriptor().Name())
}

// Handle serves requests of one type, from peers with one of the given roles.
// All calls to Handle come before the first request.
func Handle[R any, Request interface {
	*R
	Message
}, Answer Message](m *Mux, serve func(Peer, Request) (Answer, error), roles ...Role) {
	if m.routes == nil {
		m.routes = map[string]route{}
	}
	m.routes[Method(Request(new(R)))] = route{roles, func(from Peer, body []byte) (Message, error) {
		request := Request(new(R))
		if err := request.UnmarshalVT(body); err != nil {
			return nil, api.Refuse(api.Code_CODE_INVALID, "malformed %s: %v", Method(request), err)
		}
		return serve(from, request)
	}}
}

// Serve handles one encoded request, with the endpoint's turn.
func (m *Mux) Serve(from Peer, method string, body []byte) ([]byte, *api.Refusal) {
	answer, err := m.dispatch(from, method, body)
	if err != nil {
		return nil, api.RefusalOf(err)
	}
	encoded, err := answer.MarshalVT()
	return encoded, api.RefusalOf(err)
}

func (m *Mux) dispatch(from Peer, method string, body []byte) (Message, error) {
	r, ok := m.routes[method]
	if !ok {
		return nil, api.Refuse(api.Code_CODE_INVALID, "this server takes no %q", method)
	}
	for _, role := range r.roles {
		if role == from.Role {
			return r.serve(from, body)
		}
	}
	return nil, api.Refuse(api.Code_CODE_DENIED, "%s has the role %q, and a %s needs one of %q", from.Name, from.Role, method, r.roles)
}
