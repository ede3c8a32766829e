package agent_test

import (
	"errors"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/transport"
)

// filled answers each call with what the answer holds already.
type filled struct{}

func (filled) Call(transport.Endpoint, transport.Message, transport.Message, time.Duration) error {
	return nil
}

func TestNothingIsHeardOfAnotherFleetsReplicaButThatItIsLost(t *testing.T) {
	sure, foreign := true, &api.Record{Term: 9}
	screen := agent.Screen{Network: filled{}, Foreign: func(r *api.Record) bool { return r == foreign }, Sure: func() bool { return sure }}
	call := func(answer transport.Message) error { return screen.Call(transport.Endpoint{}, nil, answer, 0) }
	if err := call(&api.Status{Record: foreign}); !errors.Is(err, transport.ErrDown) {
		t.Errorf("its status gave %v", err)
	}
	process := &api.Process{Promise: &api.Promise{Record: foreign, Token: &api.Token{Term: 9}}}
	if err := call(process); err != nil || process.GetLost() == "" || process.GetPromise().GetToken() != nil {
		t.Errorf("its process is %v, %v", process, err)
	}
	sure = false
	if err := call(&api.Process{Promise: &api.Promise{Record: foreign}}); !errors.Is(err, transport.ErrDown) {
		t.Errorf("with no global store, its process gave %v", err)
	}
	if err := call(&api.Status{Record: &api.Record{Term: 1}}); err != nil {
		t.Errorf("the fleet's own gave %v", err)
	}
}

func TestAReplicaIsNotHeardOnAnotherShard(t *testing.T) {
	screen := agent.Screen{Network: filled{}, Foreign: func(*api.Record) bool { return false }}
	request := &api.MendRequest{Change: &api.Change{Target: &api.Identity{Shard: "own"}}}
	for name, want := range map[string]error{"own": nil, "other": transport.ErrDown} {
		if err := screen.Call(transport.Endpoint{}, request, &api.Status{Record: &api.Record{Shard: name}}, 0); !errors.Is(err, want) {
			t.Errorf("a record of the %s shard gave %v", name, err)
		}
	}
}
