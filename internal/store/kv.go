package store

import (
	"errors"
	"fmt"
	"time"
)

// MaxOps is etcd's default limit on the operations of a transaction. The widest
// branch at each level of nesting counts toward it.
const MaxOps = 128

var (
	// ErrReadOnly means that the store answers reads but refuses writes.
	ErrReadOnly = errors.New("the store takes no writes: it is out of space")
	// ErrNoLease means that the lease has run out or was revoked.
	ErrNoLease = errors.New("the lease has run out")
	// ErrMoved means that a write's member was left for another, or the leader changed,
	// before it answered. The outcome is unknown, but the store is up.
	ErrMoved = errors.New("the request was left with a slow member or an old leader")
	// ErrCompacted means that the store no longer has the changes that a watch asks for.
	ErrCompacted = errors.New("the watch's revision has been compacted")
)

// KV is the part of etcd that this package uses. Its calls are linearizable and
// yield. A call that fails may still take effect, at any later time. Each has a deadline.
type KV interface {
	Txn(txn *Txn) (Result, error)
	Grant(ttl time.Duration) (LeaseID, error)
	Renew(lease LeaseID) error
	// Revoke ends a lease, and deletes its keys.
	Revoke(lease LeaseID) error
	// Watch follows the changes under a prefix after a revision. It does not yield.
	Watch(prefix string, after int64) Watcher
}

// transact runs a transaction, and reports any failure as ErrUnavailable.
func transact(kv KV, txn *Txn) (Result, error) {
	result, err := kv.Txn(txn)
	return result, unavailable(err)
}

func unavailable(err error) error {
	if err == nil || errors.Is(err, ErrUnavailable) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, err)
}

// Watcher is a stream of changes, for one coroutine to read.
type Watcher interface {
	// Next returns the next changes, or none after timeout, and the revision
	// that the stream is complete through. An error ends the stream, and one
	// comes within seconds if the store has gone silent.
	Next(timeout time.Duration) ([]Event, int64, error)
	// Close ends the stream and any Next. It does not yield, and may be repeated.
	Close()
}

// LeaseID names a lease. Zero is none.
type LeaseID int64

// Pair is a key as stored. Its value must not be changed.
type Pair struct {
	Key   string
	Value []byte
	// Revision is that of its last change.
	Revision int64
}

// Event is a change to one key.
type Event struct {
	Pair
	Deleted bool
}

// Txn runs Then if all its conditions hold, and otherwise Else. Conditions,
// nested ones too, see the store as it was before any of the operations. No key
// may be written twice.
type Txn struct {
	If         []Cond
	Then, Else []Op
	// AsWrite makes it need all that a write needs, even if it changes nothing.
	AsWrite bool
	// Listing allows it the time to return many keys.
	Listing bool
	// Impatient lets it fail with ErrMoved, for a caller that then tries again.
	Impatient bool
}

// Changes reports whether either branch could change the store.
func (t *Txn) Changes() bool { return anyWrite(t.Then) || anyWrite(t.Else) }

// Writes reports whether it could change the store, or AsWrite is set.
func (t *Txn) Writes() bool { return t.AsWrite || t.Changes() }

func anyWrite(ops []Op) bool {
	for i := range ops {
		if op := &ops[i]; op.Kind == OpPut || op.Kind == OpDelete || op.Kind == OpTxn && op.Txn.Changes() {
			return true
		}
	}
	return false
}

// Test is a kind of Cond. All but Absent fail on a missing key.
type Test uint8

// The tests. Values are ordered as bytes.
const (
	Absent Test = iota
	Equal
	Above
	Below
)

// Cond is a condition on a key's value.
type Cond struct {
	Key   string
	Test  Test
	Value []byte
}

// Is requires a key to have a value, or to be absent if the value is nil.
func Is(key string, value []byte) Cond {
	if value == nil {
		return Cond{Key: key, Test: Absent}
	}
	return Cond{Key: key, Test: Equal, Value: value}
}

// OpKind is a kind of Op.
type OpKind uint8

// The operations.
const (
	OpGet OpKind = iota
	OpCount
	OpPut
	OpDelete
	OpTxn
)

// Op acts on Key, or on every key from Key up to End if End is set.
type Op struct {
	Kind     OpKind
	Key, End string
	Value    []byte
	Lease    LeaseID
	// Limit, if set, bounds the pairs that a get returns.
	Limit int
	// After makes a get skip the keys that have not changed since that revision.
	After int64
	// KeysOnly makes a get leave the values out.
	KeysOnly bool
	Txn      *Txn
}

// Get reads a key.
func Get(key string) Op { return Op{Kind: OpGet, Key: key} }

// Put writes a key.
func Put(key string, value []byte) Op { return Op{Kind: OpPut, Key: key, Value: value} }

// Delete removes a key.
func Delete(key string) Op { return Op{Kind: OpDelete, Key: key} }

// Nest makes a transaction one operation of another.
func Nest(txn *Txn) Op { return Op{Kind: OpTxn, Txn: txn} }

// Under ties a put to a lease.
func (o Op) Under(lease LeaseID) Op {
	o.Lease = lease
	return o
}

// Prefix widens an operation to every key that begins with its own.
func (o Op) Prefix() Op {
	o.End = PrefixEnd(o.Key)
	return o
}

// PrefixEnd is the first key after all those with a prefix, which must end in ASCII.
func PrefixEnd(prefix string) string {
	last := len(prefix) - 1
	return prefix[:last] + string(rune(prefix[last]+1))
}

// Result is the outcome of a transaction or of one of its operations.
type Result struct {
	// Revision is the store's, and is set on the outermost result only.
	Revision int64
	// Succeeded and Results are a transaction's: one result for each operation that ran.
	Succeeded bool
	Results   []Result
	// Pairs and More are a get's, in key order. Count is an OpCount's.
	Pairs []Pair
	More  bool
	Count int64
}

// Value is what a get of one key found, or nil.
func (r Result) Value() []byte {
	if len(r.Pairs) == 0 {
		return nil
	}
	return r.Pairs[0].Value
}
