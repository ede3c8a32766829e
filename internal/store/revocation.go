package store

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"cellmend/api"
)

// errLoneStore refuses a revocation that one machine's old image could take back, along with the replica's writes.
var errLoneStore = errors.New("the cell's store has only one member")

func identityOf(markID string) uint64 {
	if markID == "" {
		return 0
	}
	return xxhash.Sum64String(markID) | 1
}

// Identity implements Cell.
func (c *cell) Identity() uint64 { return identityOf(c.link.seen.id) }

// RevokeExclusion implements Cell. The stored value's rank is the term and its body the number, so the store can compare both.
func (c *cell) RevokeExclusion(replica string, term, bench uint64) (*api.Recall, error) {
	key, m := revocationPrefix+replica, c.link.mark
	txn := &Txn{Then: []Op{Get(key)}}
	switch {
	case !c.link.up():
		return nil, c.link.refusal()
	case bench > 0 && c.lone:
		return nil, errLoneStore
	case bench > 0:
		value := encode(term, fmt.Appendf(nil, "%016x", bench))
		txn.If, txn.Else = []Cond{{Key: key, Test: Above, Value: value}}, []Op{Put(key, value)}
	}
	result, err := c.batcher.do(urgent, &job{name: key, mark: m, txn: txn})
	if err != nil {
		return nil, err
	}
	recall := &api.Recall{CellStore: identityOf(m.id), Term: term, Bench: bench}
	if !result.Succeeded {
		return recall, nil
	}
	stored := result.Results[0].Value()
	if stored == nil {
		return &api.Recall{CellStore: recall.GetCellStore()}, nil
	}
	var body []byte
	if recall.Term, body, err = decode(key, stored); err == nil {
		recall.Bench, err = strconv.ParseUint(string(body), 16, 64)
	}
	return recall, err
}
