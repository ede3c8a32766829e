package transport

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
)

// Memory is a simulated network among a World's processes.
type Memory struct {
	// Route decides the fate of each packet: it arrives once after each delay
	// returned, so none loses it and two repeat it. It must not yield.
	Route func(Packet) []time.Duration

	world   *sched.World
	servers map[memoryAddr]*memoryServer
}

// Packet is a request or its answer on its way.
type Packet struct {
	// Caller and Server are the same for a request and for its answer.
	Caller  Peer
	Server  Endpoint
	Method  string
	Request Message
	// Back marks an answer, which is Answer (encoded) or Err.
	Back   bool
	Answer []byte
	Err    error
}

type memoryAddr struct{ name, addr string }

type memoryServer struct {
	process *sched.Process
	mux     *Mux
	open    []*memoryCall
}

type memoryCall struct {
	packet   Packet
	body     []byte
	result   *Packet
	answered sched.Signal
}

// NewMemory returns a network that delivers everything, in about 0.2 ms.
func NewMemory(world *sched.World) *Memory {
	return &Memory{
		world:   world,
		servers: map[memoryAddr]*memoryServer{},
		Route: func(Packet) []time.Duration {
			return []time.Duration{time.Duration(100+world.Rand().IntN(200)) * time.Microsecond}
		},
	}
}

// Listen serves mux at an endpoint until the process stops, when the calls
// that it has not answered fail with ErrDown.
func (m *Memory) Listen(at Endpoint, process *sched.Process, mux *Mux) {
	server := &memoryServer{process: process, mux: mux}
	m.servers[memoryAddr{at.Name, at.Addr}] = server
	process.OnStop(func() {
		for _, call := range server.open {
			m.reply(call, nil, ErrDown)
		}
	})
}

// Dial returns the network as a process that authenticates as self sees it.
func (m *Memory) Dial(process *sched.Process, self Peer) Network {
	return memoryCaller{m, process, self}
}

type memoryCaller struct {
	net     *Memory
	process *sched.Process
	self    Peer
}

func (c memoryCaller) Call(to Endpoint, request, answer Message, timeout time.Duration) error {
	body, err := request.MarshalVT()
	if err != nil {
		return err
	}
	call := &memoryCall{packet: Packet{Caller: c.self, Server: to, Method: Method(request), Request: request}, body: body}
	if !c.process.Stopped() {
		for _, delay := range c.net.Route(call.packet) {
			c.net.world.After(delay, func() { c.net.deliver(call) })
		}
	}
	if !c.process.Wait(&call.answered, timeout) {
		return ErrSilent
	}
	if call.result.Err != nil {
		return call.result.Err
	}
	return answer.UnmarshalVT(call.result.Answer)
}

func (m *Memory) deliver(call *memoryCall) {
	server := m.servers[memoryAddr{call.packet.Server.Name, call.packet.Server.Addr}]
	if server == nil || server.process.Stopped() {
		m.reply(call, nil, ErrDown)
		return
	}
	server.open = append(server.open, call)
	server.process.Go(func() {
		answer, refusal := server.mux.Serve(call.packet.Caller, call.packet.Method, call.body)
		if server.process.Stopped() {
			return
		}
		i := slices.Index(server.open, call)
		server.open = slices.Delete(server.open, i, i+1)
		m.reply(call, answer, refusalError(refusal))
	})
}

// refusalError keeps a nil refusal from becoming a non-nil error.
func refusalError(refusal *api.Refusal) error {
	if refusal == nil {
		return nil
	}
	return refusal
}

func (m *Memory) reply(call *memoryCall, answer []byte, err error) {
	packet := call.packet
	packet.Back, packet.Answer, packet.Err = true, answer, err
	for _, delay := range m.Route(packet) {
		m.world.After(delay, func() {
			if call.result == nil {
				call.result = &packet
				call.answered.Broadcast()
			}
		})
	}
}
