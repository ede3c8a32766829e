package host

import (
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/host/queue"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// serveTicket queues work that an agent carries out itself. That of a bootstrap may be of any cell.
func (h *Host) serveTicket(from transport.Peer, request *api.TicketRequest) (*api.Ticket, error) {
	if err := h.checkFleet(request.GetFleet()); err != nil {
		return nil, err
	}
	// A start's ticket has its replica's name, in which there is no slash.
	name, kind := fmt.Sprintf("%s/%x", from.Name, request.GetId()), queue.Bootstrap
	if request.GetDone() {
		h.queue.Leave(name)
		return new(api.Ticket), nil
	}
	if request.GetWork() == api.Work_WORK_COPY {
		kind = queue.Copy
	}
	if sound := request.GetSoundReplicas(); sound > 0 {
		h.queue.Rank(name, sound)
	}
	return &api.Ticket{Called: h.queue.Await(name, kind, time.Duration(request.GetWaitMs())*time.Millisecond)}, nil
}

// serveStart takes a start through the queue. Its token is checked only after that, as if the request had been that long on its way.
func (h *Host) serveStart(from transport.Peer, request *api.StartRequest) (*api.Process, error) {
	change := request.GetChange()
	// Seq 0 belongs to the holder of the shard's global lock, who may be in any cell.
	if err := h.checkCell(from); err != nil && change.GetToken().GetSeq() != 0 {
		return nil, err
	}
	s, err := h.find(change.GetTarget())
	if err != nil {
		return nil, err
	}
	if wait := time.Duration(request.GetWaitMs()) * time.Millisecond; wait > 0 {
		id, kind := change.GetTarget().GetReplica(), queue.Start
		if change.GetRecord() == nil {
			kind = queue.FirstStart
		}
		if !h.queue.Await(id, kind, wait) {
			return &api.Process{Queued: true}, nil
		}
		defer h.queue.Leave(id)
	}
	if s.starting.IsZero() {
		s.starting = h.opts.Sched.Now()
		defer func() { s.starting = time.Time{} }()
	}
	return h.start(from, request)
}

// startIsDue reports whether a replica's start waits in the queue or is under way. On a slow disk one outlasts its place there.
func (h *Host) startIsDue(id string, s *seat) bool {
	return h.queue.Has(id) || h.opts.Sched.Now().Sub(s.starting) < timing.Default().Change()
}
