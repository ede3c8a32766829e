package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
)

// Op is one thing that a client sent, and what came back. Operations are
// recorded in the order that they ended.
type Op struct {
	Family  Family
	Verb    Verb
	Outcome Outcome
	Flags   Flags
	// Shard indexes the Names. Replica tells apart the replicas of a Peek: 0 is
	// the primary, and the others follow in order of name.
	Shard, Replica uint32
	Key            uint32
	// Call is when it was due, which is no later than it was sent.
	Call, Return int64
	// Value is a counter's sum, or the id of the value written or read: 0 for
	// none, Garbled for one that no client wrote.
	Value uint64
}

// Garbled is the Value of a read that returned bytes which no client wrote.
const Garbled = math.MaxUint64

// Family says how a key is used, and so how it is judged.
type Family uint8

// The families.
const (
	// Counter keys are incremented by one.
	Counter Family = iota
	// Entry keys have one writer at a time, who reads each value back before
	// replacing it, and never writes again after an unknown outcome.
	Entry
	// Register keys are written and read concurrently.
	Register
)

func (f Family) String() string { return [...]string{"counter", "entry", "register"}[f] }

// Verb is what an operation does.
type Verb uint8

// The verbs.
const (
	Write Verb = iota
	Read
	// Peek is the final reading of one replica's own copy.
	Peek
)

func (v Verb) String() string { return [...]string{"write", "read", "read-back"}[v] }

// Outcome is what the client was told.
type Outcome uint8

// The outcomes.
const (
	Acknowledged Outcome = iota
	Refused
	Unknown
)

func (o Outcome) String() string { return [...]string{"acknowledged", "refused", "unknown"}[o] }

// Flags qualify an operation.
type Flags uint8

// The flags.
const (
	// Aside marks a probe's or a preload's write, which is no part of the load.
	Aside Flags = 1 << iota
	// Alone marks an operation that overlapped no other on its register.
	Alone
	// Unsent marks a refused request that came due, and that the load's own clients were too far behind to send.
	Unsent
)

// Names heads a file of operations, which refer to them by index.
type Names struct {
	Version int      `json:"version"`
	Shards  []string `json:"shards"`
}

const opSize = 40

func (op Op) append(b []byte) []byte {
	b = append(b, byte(op.Family), byte(op.Verb), byte(op.Outcome), byte(op.Flags))
	for _, field := range [...]uint32{op.Shard, op.Replica, op.Key} {
		b = binary.LittleEndian.AppendUint32(b, field)
	}
	for _, field := range [...]uint64{uint64(op.Call), uint64(op.Return), op.Value} {
		b = binary.LittleEndian.AppendUint64(b, field)
	}
	return b
}

// OpWriter records operations. It is safe for concurrent use.
type OpWriter struct {
	*output
	buffer []byte
	count  int64
}

// CreateOps starts a file of operations.
func CreateOps(path string, names Names) (*OpWriter, error) {
	out, err := create(path)
	if err != nil {
		return nil, err
	}
	names.Version = Version
	out.writeJSON(names)
	return &OpWriter{output: out}, nil
}

// Add records an operation. Close reports any failure.
func (w *OpWriter) Add(op Op) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.buffer = op.append(w.buffer[:0])
	w.write(w.buffer)
	w.count++
}

// Count is how many operations have been added.
func (w *OpWriter) Count() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.count
}

// OpReader reads a file of operations.
type OpReader struct {
	*input
	Names  Names
	buffer [opSize]byte
}

// OpenOps opens a file of operations.
func OpenOps(path string) (*OpReader, error) {
	in, err := open(path)
	if err != nil {
		return nil, err
	}
	r := &OpReader{input: in}
	if err := errors.Join(in.readJSON(&r.Names), checkVersion(r.Names.Version)); err != nil {
		in.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// Next returns the next operation, or io.EOF after the last of a whole file.
func (r *OpReader) Next() (Op, error) {
	b := r.buffer[:]
	if _, err := io.ReadFull(r.reader, b); err != nil {
		return Op{}, err
	}
	le := binary.LittleEndian
	op := Op{
		Family: Family(b[0]), Verb: Verb(b[1]), Outcome: Outcome(b[2]), Flags: Flags(b[3]),
		Shard: le.Uint32(b[4:]), Replica: le.Uint32(b[8:]), Key: le.Uint32(b[12:]),
		Call: int64(le.Uint64(b[16:])), Return: int64(le.Uint64(b[24:])), Value: le.Uint64(b[32:]),
	}
	if op.Family > Register || op.Verb > Peek || op.Outcome > Unknown || int(op.Shard) >= len(r.Names.Shards) {
		return Op{}, errors.New("an operation is malformed")
	}
	return op, nil
}
