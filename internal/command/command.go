// Package command defines what a client may ask of simdb, and how that is
// written in the Redis protocol. The client, the gateway and the replica share it.
package command

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
)

// Limits on one request, and on how many of a session's may be unanswered.
const (
	MaxKey     = 64 << 10
	MaxValue   = 4 << 20
	MaxPending = 1024
)

// Op is a kind of request. The numbers are stored in logs.
type Op uint8

// The requests.
const (
	Get Op = iota + 1
	Set
	Del
	IncrBy
)

func (op Op) String() string {
	if op < Get || op > IncrBy {
		return fmt.Sprintf("op %d", uint8(op))
	}
	return [...]string{Get: "GET", Set: "SET", Del: "DEL", IncrBy: "INCRBY"}[op]
}

// ID makes a write safe to repeat. The zero value means that it is not.
//
// A session's writes apply once each, in the order of Seq.
type ID struct {
	Session uint64
	// Seq starts at 1.
	Seq uint64
	// Pending says that the client may still repeat that many writes just before
	// this one. It has finished with all earlier ones.
	Pending uint64
	// Since is a log index that was committed before the write was first sent. A
	// shard that has dropped sessions needs it to tell a new write from a repeat.
	Since uint64
}

// Request is one operation on one key.
type Request struct {
	Op         Op
	Key, Value []byte
	Delta      int64
	ID         ID
}

// Check returns an error if the request is malformed or over a limit.
func (r *Request) Check() error {
	switch id := r.ID; {
	case r.Op < Get || r.Op > IncrBy:
		return fmt.Errorf("%v is not a command", r.Op)
	case len(r.Key) > MaxKey:
		return fmt.Errorf("a key of %d bytes is over the limit of %d", len(r.Key), MaxKey)
	case len(r.Value) > MaxValue:
		return fmt.Errorf("a value of %d bytes is over the limit of %d", len(r.Value), MaxValue)
	case id.Session != 0 && (id.Pending >= id.Seq || id.Pending >= MaxPending):
		return fmt.Errorf("write %d of a session can't follow %d unanswered ones", id.Seq, id.Pending)
	}
	return nil
}

// Tag returns the part of a key that places it, and whether that is a shard's name.
func Tag(key []byte) (tag []byte, named bool) {
	_, rest, _ := bytes.Cut(key, []byte("{"))
	if tag, _, closed := bytes.Cut(rest, []byte("}")); closed && len(tag) > 0 {
		return bytes.CutPrefix(tag, []byte("@"))
	}
	return key, false
}

// Outcome says what became of a request.
type Outcome uint8

// The outcomes. Each speaks of one attempt, not of earlier ones with the same ID.
const (
	// Unknown means that the write may have applied, or may yet.
	Unknown Outcome = iota
	Done
	// Refused means that it changed nothing, and a repeat would fare no better.
	Refused
	// Retry means that it changed nothing, and may succeed later or elsewhere.
	Retry
	// Forgotten means that it changed nothing, because the shard can no longer
	// tell whether an earlier attempt applied.
	Forgotten
	// Declined is Retry for a cause that will last, so that a client should give the
	// request up and go on with others. Unlike Refused, it does not rule out an earlier attempt.
	Declined
)

// Reply answers a Request.
type Reply struct {
	Outcome Outcome
	// Found and Value answer a Get.
	Found bool
	Value string
	// Int is the sum after an IncrBy, or the number of keys that a Del removed.
	Int int64
	// Reason explains any outcome but Done.
	Reason string
}

// The Reason of a write that is Declined for the size of the data begins with one of these.
const (
	AtMemoryLimit = "the shard is at its memory limit"
	TooManyKeys   = "the shard has as many keys as it can hold: delete some"
)

// Overloaded reports whether a request was declined because the primary has too many, and not too much data.
func (r *Reply) Overloaded() bool {
	return r.Outcome == Declined && !strings.HasPrefix(r.Reason, AtMemoryLimit) && !strings.HasPrefix(r.Reason, TooManyKeys)
}

// ParseInt reads an integer as Redis does: decimal, in its shortest form.
func ParseInt(text string) (int64, bool) {
	var buf [20]byte
	n, err := strconv.ParseInt(text[:min(len(text), len(buf))], 10, 64)
	return n, err == nil && string(strconv.AppendInt(buf[:0], n, 10)) == text
}
