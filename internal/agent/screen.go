package agent

import (
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// Screen is a network on which nothing is heard from a replica of another fleet that has the same name, as one on
// an old disk is. Its terms and its log would pass for the shard's own. Its host is heard to say that it is lost,
// so it is replaced if it is a member, and its data is set aside.
type Screen struct {
	transport.Network
	Foreign func(*api.Record) bool
	// Sure reports whether the global store agrees with the agent, which may otherwise be the stranger itself.
	Sure func() bool
}

// Call implements transport.Network.
func (s Screen) Call(to transport.Endpoint, request, answer transport.Message, timeout time.Duration) error {
	if err := s.Network.Call(to, request, answer, timeout); err != nil {
		return err
	}
	foreign := func(record *api.Record) bool { return s.Foreign(record) || ofAnotherShard(record, request) }
	switch answer := answer.(type) {
	case *api.Status:
		if !foreign(answer.GetRecord()) {
			return nil
		}
		answer.Reset()
	case *api.Process:
		if !foreign(answer.GetPromise().GetRecord()) {
			return nil
		}
		answer.Promise, answer.Lost = &api.Promise{Identity: answer.GetPromise().GetIdentity()}, "it is "+shard.Stranger
		if s.Sure() {
			return nil
		}
		answer.Reset()
	default:
		return nil
	}
	return fmt.Errorf("%w: %s has %s", transport.ErrDown, to.Name, shard.Stranger)
}

// ofAnotherShard reports whether a record is not of the shard that a request was about. A host speaks only for its own shards.
func ofAnotherShard(record *api.Record, request transport.Message) bool {
	var target *api.Identity
	switch request := request.(type) {
	case interface{ GetChange() *api.Change }:
		target = request.GetChange().GetTarget()
	case interface{ GetTarget() *api.Identity }:
		target = request.GetTarget()
	}
	return record != nil && record.GetShard() != target.GetShard()
}
