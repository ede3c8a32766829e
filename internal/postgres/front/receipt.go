package front

import (
	"bytes"
	"sync"
	"time"
)

// Delivery says how far a session's client has been answered.
type Delivery struct {
	// Backend is the server's process for the session, or 0 before the login has ended.
	Backend uint32
	// Answered is when the client was last sent the end of a whole answer.
	Answered time.Time
	// Held is since when an answer has waited for its Vouch, and zero if none does.
	Held time.Time
	// Replicates says that the session speaks the protocol of logical replication, and AskedDrop when it last asked for a slot to be dropped.
	Replicates bool
	AskedDrop  time.Time
	// Dropped says that the port ended the session, and neither its client nor its server.
	Dropped bool
}

// Receipt has a session's Delivery, also after the session has ended. A Vouch may read it.
type Receipt struct {
	mu       sync.Mutex
	delivery Delivery
}

// Delivery returns the latest.
func (r *Receipt) Delivery() Delivery {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.delivery
}

func (r *Receipt) note(change func(*Delivery)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.delivery)
}

// noteAnswered is called once the session has done what it could. The caller holds mu.
func (s *session) noteAnswered() {
	if s.answers.whole && len(s.held) == 0 && len(s.socket.unsent) == 0 {
		s.answers.whole = false
		s.receipt.note(func(d *Delivery) { d.Answered = time.Now() })
	}
}

// noteRequest is called before the server gets the request. Replicates does not change after the login has begun.
func (s *session) noteRequest(request []byte) {
	if s.receipt.delivery.Replicates && bytes.Contains(request, []byte("DROP_REPLICATION_SLOT")) {
		s.receipt.note(func(d *Delivery) { d.AskedDrop = time.Now() })
	}
}

// drop is close, for a session that neither of its sides has ended.
func (s *session) drop() {
	if s.ctx.Err() == nil {
		s.receipt.note(func(d *Delivery) { d.Dropped = true })
	}
	s.close()
}
