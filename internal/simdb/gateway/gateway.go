// Package gateway offers a whole fleet to any Redis client, through the Go client.
//
// A connection's commands on one key, and its writes to one shard, take effect
// in the order sent, across failovers too. Different shards work in parallel.
package gateway

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidwall/redcon"

	"cellmend/client"
	"cellmend/internal/command"
	"cellmend/internal/simdb/front"
)

var (
	errNoRoom = fmt.Errorf("%w: %s", client.ErrRefused, front.NoRoom.Reason)
	errLate   = &client.Error{Kind: client.ErrRefused, Reason: "the gateway's timeout ran out while earlier commands of this connection waited"}
)

// connection is one Redis client's backend.
type connection struct {
	fleet *client.Client
	// spare holds lists of calls, so that an idle connection keeps none.
	spare   *sync.Pool
	running sync.WaitGroup
	done    func(*client.Call)
	room    *front.Room
	// deadline is that of the commands that have been read.
	deadline time.Time
}

// Backends returns a function that makes the backend for each connection.
func Backends(fleet *client.Client) func() front.Backend {
	spare := &sync.Pool{New: func() any { return new([]client.Call) }}
	return func() front.Backend { return newConnection(fleet, spare) }
}

func newConnection(fleet *client.Client, spare *sync.Pool) *connection {
	c := &connection{fleet: fleet, spare: spare}
	c.done = func(call *client.Call) {
		if call.Found && !c.room.Keep(call.Result) {
			call.Result, call.Err = "", errNoRoom
		}
		c.running.Done()
	}
	return c
}

// Arrived implements front.Relay. However many rounds the commands take, none starts after its client has stopped waiting.
func (c *connection) Arrived(at time.Time) { c.deadline = at.Add(c.fleet.Timeout()) }

func (c *connection) Do(requests []command.Request, replies []command.Reply, room *front.Room) {
	c.room = room
	list, _ := c.spare.Get().(*[]client.Call)
	defer c.spare.Put(list)
	*list = append((*list)[:0], make([]client.Call, len(requests))...)
	calls := *list
	for i, r := range requests {
		calls[i] = client.Call{Op: client.Op(r.Op), Key: r.Key, Value: r.Value, Delta: r.Delta}
		if r.ID.Session != 0 {
			calls[i].Err = fmt.Errorf("%w: ONCE is for replicas, and the gateway gives its own ids", client.ErrRefused)
		}
	}
	keys := overwritten(calls)
	before := keys.firstReads(calls)
	c.run(before)
	keys.stopAtNoRoom(before, calls)
	c.run(calls)
	keys.mend(before, calls)
	for i := range calls {
		replies[i] = replyOf(&calls[i])
	}
	clear(calls)
}

// run runs the calls that have not been refused already.
func (c *connection) run(calls []client.Call) {
	late := !time.Now().Before(c.deadline)
	for i := range calls {
		if call := &calls[i]; call.Err == nil && late {
			call.Err = errLate
		} else if call.Err == nil {
			call.Done, call.Deadline = c.done, c.deadline
			c.running.Add(1)
			c.fleet.Start(call)
		}
	}
	c.running.Wait()
}

func replyOf(call *client.Call) command.Reply {
	if call.Err == nil {
		return command.Reply{Outcome: command.Done, Found: call.Found, Value: call.Result, Int: call.Int}
	}
	if errors.Is(call.Err, errNoRoom) {
		return front.NoRoom
	}
	reply := command.Reply{Outcome: command.Unknown, Reason: call.Err.Error()}
	if failure, ok := errors.AsType[*client.Error](call.Err); ok {
		reply.Reason = failure.Reason
	}
	if errors.Is(call.Err, client.ErrRefused) {
		if reply.Outcome = command.Refused; errors.Is(call.Err, client.ErrOverloaded) {
			reply.Outcome = command.Declined
		}
	}
	return reply
}

func (c *connection) Command(out []byte, name string, args []string) ([]byte, error) {
	switch {
	case name == "INFO":
		return redcon.AppendBulkString(out, fmt.Sprintf("# Gateway\r\nrole:gateway\r\nshards:%d\r\n", len(c.fleet.Shards()))), nil
	case name == "SHARDOF" && len(args) == 1:
		shard, err := c.fleet.ShardOf(args[0])
		return redcon.AppendBulkString(out, shard), err
	case name == "SHARDOF":
		return nil, errors.New("the form is SHARDOF key")
	case name == "CONFIG":
		return nil, errors.New("a gateway has no settings: connect to a replica")
	}
	return nil, front.ErrUnknownCommand
}
