// Package transport carries requests and their answers between processes.
//
// Everything is one request and one answer. A server pushes by holding a
// request until it has something to say. Requests may be lost, delayed,
// repeated and reordered, and each is handled in a coroutine of its own.
package transport

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"cellmend/api"
)

// A call that fails with either of these may or may not have been handled.
var (
	// ErrDown means that nothing by that name listens at the address: the
	// connection was refused, it closed and a redial was refused, or the server has another's certificate.
	ErrDown = errors.New("connection refused")
	// ErrSilent means that no answer came: the timeout ran out, or the
	// connection closed while something still listens.
	ErrSilent = errors.New("no answer")
	// ErrNotTried means that nothing was sent, as when a name can't be looked up. So it says nothing of the other end.
	ErrNotTried = errors.New("not tried")
)

// Message is a request or an answer.
type Message interface {
	proto.Message
	MarshalVT() ([]byte, error)
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Encode encodes a message in a buffer's memory, if that has room.
func Encode(buffer []byte, m Message) ([]byte, error) {
	size := m.SizeVT()
	buffer = slices.Grow(buffer[:0], size)[:size]
	_, err := m.MarshalToSizedBufferVT(buffer)
	return buffer, err
}

// Decode fills in a request, or refuses it.
func Decode(request Message, body []byte) error {
	if err := request.UnmarshalVT(body); err != nil {
		return api.Refuse(api.Code_CODE_INVALID, "malformed %s: %v", Method(request), err)
	}
	return nil
}

// Endpoint is a replica, host or agent by name. Several may share an address.
type Endpoint struct {
	Name string
	Addr string
	// Host is set for a replica, which shows its host's certificate. Any other server shows one in its own name.
	Host string
	Lane Lane
}

// Replica is where a replica is reached.
func Replica(m *api.Member) Endpoint {
	return Endpoint{Name: m.GetId(), Addr: m.GetAddr(), Host: m.GetHost()}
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

// BulkStreams is how many connections the bulk lane has at most.
const BulkStreams = 8

// A Lane keeps the number of its stream above this many bits.
const laneBits = 2

// Stream returns one of the bulk lane's connections, of which Bulk itself is the first. Any other lane has only one.
// A long link needs several, since the kernel keeps only a few megabytes of each under way, and a lost packet holds up only its own.
func (l Lane) Stream(n int) Lane {
	if !l.IsBulk() {
		return l
	}
	return Bulk | Lane(n%BulkStreams)<<laneBits
}

// IsBulk reports whether it is any of those.
func (l Lane) IsBulk() bool { return l&(1<<laneBits-1) == Bulk }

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

// Method names the method that a request calls.
func Method(request Message) string {
	return string(request.ProtoReflect().Descriptor().Name())
}

// SharedOperator is the name in the certificate that a fleet's operators share, unless each has their own.
const SharedOperator = "operator"
