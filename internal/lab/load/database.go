// Package load sends a drill's reads and writes, and reads them back.
//
// It records what was sent and what came back, and judges none of it. It knows
// a database only through Database, so that one drill runs on any engine.
package load

import (
	"context"
	"errors"
	"time"

	"cellmend/api"
)

// ErrRefused marks a write that was not applied and never will be. Any other
// error from a write means that it was applied once or not at all.
var ErrRefused = errors.New("refused")

// Database opens connections to one fleet's engine.
type Database interface {
	// Connect opens the client that an application in the cell would use. It
	// finds each shard's primary, and rides through failovers.
	Connect(ctx context.Context, cell string) (Client, error)
	// Dial returns a connection to one replica, whatever its role, as a client
	// in the cell would make it; or, if cell is empty, one that no partition
	// cuts. It connects when first used, and again after any failure. It never
	// sends a request twice.
	Dial(replica *api.Member, cell string) Direct
}

// Client reads and writes one shard's keys at a time. Calls may be concurrent,
// and each ends by its context's deadline.
type Client interface {
	Set(ctx context.Context, shard, key string, value []byte) error
	// Increment adds one to a counter, which starts at 0, and returns the sum.
	Increment(ctx context.Context, shard, key string) (int64, error)
	// Get is linearizable. It returns nil for a key that was never written.
	Get(ctx context.Context, shard, key string) ([]byte, error)
	Close() error
}

// Direct is a Client that talks to one replica only, and ignores the shard.
type Direct interface {
	Client
	// Peek returns what this replica has itself applied for each key: nil if
	// it has nothing, and a counter in decimal.
	Peek(ctx context.Context, keys []string) ([][]byte, error)
}

// BatchSetter is a Client that can write many keys in one transaction.
type BatchSetter interface {
	SetAll(ctx context.Context, shard string, keys []string, values [][]byte) error
}

// Starter is a Client that needs no goroutine for each request. Under a backlog, their stacks cost as much as the requests do.
type Starter interface {
	// Start does not wait. It calls ended with what a Get found, or an increment's sum.
	Start(request Request, deadline time.Time, ended func(held []byte, sum int64, err error))
}

// Request is an Increment if it says so, a Set if it has a value, and otherwise a Get.
type Request struct {
	Shard, Key string
	Increments bool
	Value      []byte
}

// start waits for the answer, unless the client is a Starter.
func (r Request) start(ctx context.Context, client Client, ended func(held []byte, sum int64, err error)) {
	switch starter, starts := client.(Starter); {
	case starts:
		deadline, _ := ctx.Deadline()
		starter.Start(r, deadline, ended)
	case r.Increments:
		sum, err := client.Increment(ctx, r.Shard, r.Key)
		ended(nil, sum, err)
	case r.Value != nil:
		ended(nil, 0, client.Set(ctx, r.Shard, r.Key, r.Value))
	default:
		held, err := client.Get(ctx, r.Shard, r.Key)
		ended(held, 0, err)
	}
}
