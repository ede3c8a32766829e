package front

import (
	"slices"
	"sync/atomic"
	"time"

	"cellmend/internal/command"
)

const (
	// maxBatch ends a batch, though more commands have arrived, and shortBatch does while memory is short.
	maxBatch, shortBatch = 4096, 64
	// requestBytes is about what a port and its backend keep for each request of a batch.
	requestBytes = 512

	// A value's size is not known until it has been read. So a connection starts with firstReads
	// at a time, and goes up by readsGrowth while they come to under runBytes, or shortRunBytes while memory is short.
	firstReads, readsGrowth = 2, 32
	runBytes, shortRunBytes = 8 << 20, 1 << 20
	// A value of up to smallValue is always kept, and those of one run up to maxRunBytes.
	smallValue, maxRunBytes = 4 << 10, 64 << 20
	// roomWait is how long a read waits for memory.
	roomWait = 5 * time.Second
)

// NoRoom is the reply to a read whose value was not kept, or to a request that was not run since it follows one.
var NoRoom = command.Reply{Outcome: command.Retry, Reason: "too much memory is held for replies"}

// Room is the memory for the values of one call of Backend.Do. It is safe for concurrent use.
type Room struct {
	account       *account
	kept, offered atomic.Int64
}

// Keep reports whether there is room for a value. If not, the backend lets go of it and replies NoRoom.
func (r *Room) Keep(value string) bool {
	size := len(value)
	r.offered.Add(int64(size))
	if size <= smallValue {
		r.account.add(size)
	} else if r.kept.Load() > maxRunBytes || !r.account.take(size) {
		return false
	}
	r.kept.Add(int64(size))
	return true
}

func (r *Room) release(bytes int) {
	r.kept.Add(-int64(bytes))
	r.account.add(-bytes)
}

// batch is the commands that have arrived together.
type batch struct {
	requests []command.Request
	replies  []command.Reply
	// widths says how many of the requests each command made.
	widths []int
}

func (c *session) batchIsFull() bool {
	return len(c.requests) >= maxBatch || len(c.requests) >= shortBatch && c.memory.short()
}

// runBatch answers the commands that have been taken.
func (c *session) runBatch() {
	if c.batch == nil {
		return
	}
	held := len(c.requests)*requestBytes + max(c.bufferBytes-c.inBytes, 0)
	c.account.add(held)
	requests, widths := c.requests, c.widths
	var giveUp time.Time
	for len(widths) > 0 && !c.broken {
		commands, n := c.nextRun(requests, widths)
		mayRepeat := giveUp.IsZero() || time.Now().Before(giveUp)
		answered, n := c.run(requests[:n], widths[:commands], mayRepeat)
		if requests, widths = requests[n:], widths[answered:]; answered > 0 {
			// Each read has its own wait. Once one has waited in vain, the rest of the batch does not wait.
			if mayRepeat {
				giveUp = time.Time{}
			}
			continue
		}
		if giveUp.IsZero() {
			giveUp = time.Now().Add(roomWait)
		}
		c.send()
		c.awaitMemory()
	}
	c.account.add(-held)
	// An empty batch runs before each other command, such as AUTH, and says nothing of whether the client has got in.
	if len(c.requests) > 0 {
		c.arrived.Admit()
		c.arrived = nil
	}
	clear(c.requests)
	c.requests, c.widths = c.requests[:0], c.widths[:0]
	c.batches.Put(c.batch)
	c.batch = nil
	c.holdBack()
}

// nextRun returns how many commands, and so how many requests, may run together.
func (c *session) nextRun(requests []command.Request, widths []int) (commands, n int) {
	for reads := 0; commands < len(widths); commands++ {
		if requests[n].Op == command.Get {
			if reads++; reads > c.reads {
				break
			}
		}
		n += widths[commands]
	}
	return commands, n
}

// run runs commands, and returns how many of them and of their requests it answered.
// With mayRepeat it stops at a read that found no room, if no write has run after it.
func (c *session) run(requests []command.Request, widths []int, mayRepeat bool) (commands, n int) {
	c.replies = append(c.replies[:0], make([]command.Reply, len(requests))...)
	defer clear(c.replies)
	c.room = Room{account: c.account}
	defer func() { c.room.release(int(c.room.kept.Load())) }()
	c.do(requests, c.replies, &c.room)

	reads, afterWrites := 0, 0
	for i := range requests {
		if requests[i].Op == command.Get {
			reads++
		} else if c.replies[i] != NoRoom {
			afterWrites = i + 1
		}
	}
	if reads > 0 {
		budget := runBytes
		if c.memory.short() {
			budget = shortRunBytes
		}
		fit := budget / (1 + int(c.room.offered.Load())/reads)
		c.reads = max(1, min(fit, max(c.reads, readsGrowth*reads)))
	}
	end := len(requests)
	if i := slices.Index(c.replies[afterWrites:], NoRoom); i >= 0 && mayRepeat {
		end = afterWrites + i
	}
	_, relayed := c.backend.(Relay)
	// Once a key has been read again, its later reads must be too, or they could be older.
	reread := map[string]bool{}
	for ; n < end && !c.broken; commands++ {
		reply := merge(c.replies[n : n+widths[commands]])
		if r := requests[n]; relayed && r.Op == command.Get && (reply == NoRoom && n < afterWrites || reread[string(r.Key)]) {
			reread[string(r.Key)] = true
			c.room.release(len(reply.Value))
			reply = c.readAlone(r)
		}
		if reply.Outcome == command.Declined {
			if c.declined++; reply.Overloaded() {
				c.arrived.Refuse()
			}
		}
		c.out = command.AppendReply(c.out, requests[n].Op, &reply)
		c.room.release(len(reply.Value))
		c.replies[n].Value = ""
		if n += widths[commands]; len(c.out) >= sendAt {
			c.send()
		}
	}
	return commands, n
}

// readAlone repeats a read, and moves its value to the room of the run.
func (c *session) readAlone(r command.Request) command.Reply {
	var reply [1]command.Reply
	own := Room{account: c.account}
	c.do([]command.Request{r}, reply[:], &own)
	c.room.kept.Add(own.kept.Load())
	return reply[0]
}

// merge adds up the replies for the keys of one DEL.
func merge(replies []command.Reply) command.Reply {
	sum := replies[0]
	for _, r := range replies[1:] {
		if r.Outcome != sum.Outcome {
			return command.Reply{Outcome: command.Unknown, Reason: "some of the keys may have been deleted"}
		}
		sum.Int += r.Int
	}
	return sum
}
