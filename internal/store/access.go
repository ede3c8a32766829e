package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cellmend/api"
)

// HostMay refuses a transaction that could write anything but a host's own
// entries in its cell's store, or that store's first mark.
func HostMay(fleet, cell, host string, txn *Txn) error {
	return txn.eachWrite(nil, func(op Op, given []Cond) bool {
		unmarked := slices.ContainsFunc(given, func(c Cond) bool { return c.Key == markKey && c.Test == Absent })
		switch {
		case op.End != "":
			return unmarked && (op.Key == LockPrefix || op.Key == reopeningPrefix) && op.End == PrefixEnd(op.Key)
		case op.Key == markKey:
			m, err := decodeMark(op.Value)
			return unmarked && op.Lease == 0 && err == nil && owner{fleet, cell}.check(m) == nil
		case op.Key == alivePrefix+host, op.Key == serialPrefix+host, strings.HasPrefix(op.Key, placedPrefix+host+"/"):
			return true
		case op.Key == hostPrefix+host:
			h, err := decodeMessage[api.Host](op.Key, op.Value)
			return err == nil && h.GetName() == host && h.GetCell() == cell
		}
		// A replica's key does not name its host, so the transaction must prove that no other has it.
		own := func(value []byte) bool {
			r, err := decodeMessage[api.Registration](op.Key, value)
			return err == nil && replicaKey(r) == op.Key && r.GetMember().GetHost() == host && r.GetMember().GetCell() == cell
		}
		for _, c := range given {
			if c.Key == op.Key && strings.HasPrefix(op.Key, replicaPrefix) && (c.Test == Absent || c.Test == Equal && own(c.Value)) {
				return op.Kind == OpDelete || own(op.Value)
			}
		}
		return false
	})
}

// HostMayRead refuses a key, or a range up to end, that a host has no need of. The store mirrors every
// shard's spec, whose settings may hold secrets. A comparison counts as a read, since a few of them tell a value.
func HostMayRead(host, key, end string) error {
	index := placedPrefix + host + "/"
	own := []string{Root, markKey, alivePrefix + host, serialPrefix + host, hostPrefix + host}
	switch {
	case strings.HasPrefix(key, index) && (end == "" || end == PrefixEnd(index)):
	case end == "" && (slices.Contains(own, key) || strings.HasPrefix(key, replicaPrefix)):
	default:
		return fmt.Errorf("may not read %.200q", key)
	}
	return nil
}

// VisitorMay refuses a transaction that an agent has no need of in another
// cell's store. It writes only holds there, which must work with the global store down, and the news that that store has moved.
func VisitorMay(txn *Txn) error {
	return txn.eachWrite(nil, func(op Op, _ []Cond) bool {
		return op.Kind == OpPut && op.Lease == 0 && (strings.HasPrefix(op.Key, holdPrefix) || op.Key == memoryKey)
	})
}

// eachWrite fails unless every write that could run is allowed, given the
// conditions that hold if it does.
func (t *Txn) eachWrite(given []Cond, allowed func(op Op, given []Cond) bool) error {
	branch := func(ops []Op, given []Cond) error {
		for _, op := range ops {
			if op.Kind == OpTxn {
				if err := op.Txn.eachWrite(given, allowed); err != nil {
					return err
				}
			} else if (op.Kind == OpPut || op.Kind == OpDelete) && !allowed(op, given) {
				return fmt.Errorf("may not write %.200q", op.Key)
			}
		}
		return nil
	}
	return cmp.Or(branch(t.Then, append(given, t.If...)), branch(t.Else, given))
}
