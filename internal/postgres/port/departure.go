package port

import (
	"context"
	"time"

	"cellmend/internal/sched"
)

// departurePoll is how often the client of a login that is held up is looked at.
const departurePoll = 250 * time.Millisecond

// watchDeparture ends the session if its client leaves before stop is called. Nothing reads from a client while its login waits,
// as for a locked catalog, and those that gave up and tried again would otherwise all be served first.
func (s *portSession) watchDeparture() (stop func()) {
	ctx, stop := context.WithCancel(s.pump.Context())
	arrived := s.arrived // the pump clears that field, and this may still be running then
	go func() {
		for sched.Rest(ctx, departurePoll) {
			if s.client.Socket.PeerLeft() {
				arrived.GiveUp()
				s.pump.Close()
			}
		}
	}()
	return stop
}
