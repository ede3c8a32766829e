package store

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"cellmend/api"
)

// Root is the prefix of every key.
const Root = "/cellmend/"

// LockPrefix is followed by a shard in the global store, and a replica in a cell's.
const LockPrefix = Root + "lock/"

// MarkKey holds a store's identity, which each reopening changes.
const MarkKey = markKey

// LifeKey holds a random name that a store's own members give it, at its founding and after each restore.
const LifeKey = Root + "life"

// LifeValue is the value of LifeKey for a name.
func LifeValue(name string) []byte { return encode(0, []byte(name)) }

// DoubtNote is the write by which a store's members tell each other that they have marked it for a doubt.
func DoubtNote(name string) Op { return Put(Root+"doubt/"+name, encode(0, nil)) }

// Agents watch viewPrefix, so what changes with every repair is kept outside it.
const (
	markKey         = Root + "mark"
	authorityKey    = Root + "authority"
	editKey         = Root + "edit"
	counterPrefix   = Root + "counter/"
	newestPrefix    = Root + "newest/"
	viewPrefix      = Root + "view/"
	reopeningPrefix = Root + "reopening/"

	// These are in the global store, and mirrored in each cell's.
	recordPrefix = viewPrefix + "record/"
	specPrefix   = viewPrefix + "spec/"
	holdPrefix   = viewPrefix + "hold/"
	agentPrefix  = viewPrefix + "agent/"
	cellsKey     = viewPrefix + "cells"

	// These are only in a cell's store.
	hostPrefix       = viewPrefix + "host/"
	alivePrefix      = viewPrefix + "alive/"
	peerPrefix       = viewPrefix + "peer/"
	replicaPrefix    = viewPrefix + "replica/"
	memoryKey        = viewPrefix + "global"
	modesKey         = viewPrefix + "modes"
	placedPrefix     = Root + "placed/"
	revocationPrefix = Root + "recall/"
	faultsPrefix     = Root + "faults/"
	gatewaysPrefix   = Root + "gateways/"
	blocksKey        = Root + "blocks"
	serialPrefix     = Root + "serial/"
	historyPrefix    = Root + "history/"
)

func holdKey(kind api.HoldKind, scope string) string {
	return holdPrefix + strconv.Itoa(int(kind)) + "/" + scope
}

// A value is valuePrefix, a rank in 16 hex digits, a space and a body. The rank is
// a term, seq or revision. It comes first so that the store itself can compare it,
// which makes "only if newer" one request. So nothing up to the body may ever
// change, and a format's version goes in the body, where it can't outrank anything.
const (
	valuePrefix = "1 "
	rankEnd     = len(valuePrefix) + 16
)

// A body of any version but the first begins with versionTag, its version and a
// space. No protobuf message or name begins with that byte, so a build that knows
// only the first version can't mistake such a body for one of its own.
const versionTag = "\x00"

// message is a value's body.
type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func appendRank(to []byte, rank uint64) []byte {
	var raw [8]byte
	binary.BigEndian.PutUint64(raw[:], rank)
	return hex.AppendEncode(append(to, valuePrefix...), raw[:])
}

func encode(rank uint64, body []byte) []byte {
	value := appendRank(make([]byte, 0, rankEnd+1+len(body)), rank)
	return append(append(value, ' '), body...)
}

func encodeMessage(rank uint64, m message) []byte {
	body, _ := m.MarshalVT() // fails only for well-known types, which no stored message has
	return encode(rank, body)
}

// decodeRank reads the rank of a value of any version. A missing one has rank 0.
func decodeRank(key string, value []byte) (uint64, error) {
	if value == nil {
		return 0, nil
	}
	if len(value) <= rankEnd || !bytes.HasPrefix(value, []byte(valuePrefix)) {
		return 0, fmt.Errorf("%s is in a format that this version of cellmend does not know: it begins %.2q, not %q", key, value, valuePrefix)
	}
	var raw [8]byte
	if _, err := hex.Decode(raw[:], value[len(valuePrefix):rankEnd]); err != nil {
		return 0, fmt.Errorf("%s is damaged: %w", key, err)
	}
	return binary.BigEndian.Uint64(raw[:]), nil
}

// decode splits a value, and refuses a body of a later version.
func decode(key string, value []byte) (rank uint64, body []byte, err error) {
	if rank, err = decodeRank(key, value); value == nil || err != nil {
		return 0, nil, err
	}
	body = value[rankEnd+1:]
	if tagged, ok := bytes.CutPrefix(body, []byte(versionTag)); ok {
		version, _, _ := bytes.Cut(tagged, []byte(" "))
		return 0, nil, fmt.Errorf("%s is in format %.8q, which this version of cellmend does not know: upgrade it", key, version)
	}
	return rank, body, nil
}

type messageOf[T any] interface {
	*T
	message
}

func decodeMessage[T any, M messageOf[T]](key string, value []byte) (M, error) {
	_, body, err := decode(key, value)
	if err != nil {
		return nil, err
	}
	m := M(new(T))
	if err := m.UnmarshalVT(body); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", key, err)
	}
	return m, nil
}

func decodeAll[T any, M messageOf[T]](pairs []Pair) ([]M, error) {
	all := make([]M, len(pairs))
	for i, p := range pairs {
		var err error
		if all[i], err = decodeMessage[T, M](p.Key, p.Value); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// atLeast requires a key to exist with that rank or a higher one.
func atLeast(key string, rank uint64) Cond {
	return Cond{Key: key, Test: Above, Value: appendRank(nil, rank)}
}

// ranked requires a key to have exactly that rank, or to be absent if it is 0.
func ranked(key string, rank uint64) []Cond {
	if rank == 0 {
		return []Cond{Is(key, nil)}
	}
	return []Cond{atLeast(key, rank), {Key: key, Test: Below, Value: appendRank(nil, rank+1)}}
}

// unlessAtLeast runs ops only if a key is missing or its rank is lower. Its
// result has Succeeded set if they did not run.
func unlessAtLeast(key string, rank uint64, ops ...Op) Op {
	return Nest(&Txn{If: []Cond{atLeast(key, rank)}, Else: ops})
}

// cellList is the names of the fleet's cells, sorted.
type cellList []string

func (c *cellList) MarshalVT() ([]byte, error) { return []byte(strings.Join(*c, " ")), nil }

func (c *cellList) UnmarshalVT(body []byte) error {
	*c = strings.Fields(string(body))
	return nil
}

// A lock's body is its holder, after electiveTag if it may be seized.
const electiveTag = "elective "

func encodeLock(rank uint64, holder string, elective bool) []byte {
	if elective {
		holder = electiveTag + holder
	}
	return encode(rank, []byte(holder))
}

func decodeLock(key string, value []byte) (rank uint64, holder string, elective bool, err error) {
	rank, body, err := decode(key, value)
	holder, elective = strings.CutPrefix(string(body), electiveTag)
	return rank, holder, elective, err
}
