package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// ErrConflict means that a spec was changed by someone else after it was read.
var ErrConflict = errors.New("changed by someone else meanwhile")

// specPack is the most specs in one request.
const specPack = 100

// PutSpecs writes specs to the global store. Each must have a higher revision
// than the stored one or be the same as it, or it is left out and the error is
// ErrConflict.
func (a *Admin) PutSpecs(specs []*api.Spec) error {
	run, _, err := a.open("")
	if err != nil {
		return err
	}
	return putSpecs(specs, func(ops []Op) (Result, error) { return run(&Txn{Then: ops}) })
}

// MirrorSpecs copies specs that the global store has to the cells' stores, for the agents
// that can't reach it. It returns the cells whose stores did not take them all. In any other, no agent
// repairs a replica without them once timing.Policy.HoldBinds has passed.
func (a *Admin) MirrorSpecs(specs []*api.Spec) (missed []string) {
	sched.Each(a.s, a.cellNames, func(cell string) {
		run, _, err := a.open(cell)
		for batch := range slices.Chunk(specs, specPack) {
			if err == nil {
				ops := make([]Op, len(batch))
				for i, spec := range batch {
					ops[i] = putSpec(spec)
				}
				_, err = run(&Txn{Then: ops})
			}
		}
		if err == nil {
			_, err = run(&Txn{Then: []Op{Put(modesKey, encode(0, nil))}})
		}
		// A store that nobody has used yet has no agent either.
		if err != nil && !errors.Is(err, ErrUninitialised) {
			missed = append(missed, cell)
		}
	})
	slices.Sort(missed)
	return missed
}

// putSpec writes a spec unless the store has that revision or a later one.
func putSpec(spec *api.Spec) Op {
	key := specPrefix + spec.GetShard()
	return unlessAtLeast(key, spec.GetRevision(), Put(key, encodeMessage(spec.GetRevision(), spec)))
}

func putSpecs(specs []*api.Spec, write func([]Op) (Result, error)) error {
	if i := slices.IndexFunc(specs, func(s *api.Spec) bool { return s.GetRevision() == 0 || s.GetShard() == "" }); i >= 0 {
		return fmt.Errorf("the spec of shard %q has no name or no revision", specs[i].GetShard())
	}
	for batch := range slices.Chunk(specs, specPack) {
		ops := make([]Op, len(batch))
		for i, spec := range batch {
			ops[i] = putSpec(spec)
			put := ops[i].Txn.Else[0]
			ops[i].Txn.Then = []Op{Nest(&Txn{If: []Cond{Is(put.Key, put.Value)}})}
		}
		result, err := write(ops)
		if err != nil {
			return err
		}
		for i, skipped := range result.Results[:len(batch)] {
			if skipped.Succeeded && !skipped.Results[0].Succeeded {
				return fmt.Errorf("shard %s was %w", batch[i].GetShard(), ErrConflict)
			}
		}
	}
	return nil
}

// Edit is one apply's writes to the global store. A plan rests on every spec, and on those that are absent,
// so each write fails with ErrConflict once another Edit has written or the store has been reopened.
// A call that got no answer may be repeated.
type Edit struct {
	admin *Admin
	mark  *storeIdentity
	// last is the value of editKey that this Edit has read or written, and sent the one that it may have written since.
	last, sent []byte
	// settled is the epoch in which an apply last accounted for every shard.
	settled uint64
}

// BeginEdit must come before the specs are read.
func (a *Admin) BeginEdit() (*Edit, error) {
	run, m, err := a.open("")
	if err != nil {
		return nil, err
	}
	result, err := run(&Txn{Then: []Op{Get(editKey)}})
	if err != nil {
		return nil, err
	}
	e := &Edit{admin: a, mark: m, last: result.Results[0].Value()}
	e.settled, err = decodeRank(editKey, e.last)
	return e, err
}

// Epoch is the global store's.
func (e *Edit) Epoch() uint64 { return e.mark.epoch }

// Settled reports whether the store has every shard for sure: it has never been reopened, or an Edit has settled it since.
func (e *Edit) Settled() bool { return e.settled == e.mark.epoch && !e.mark.awaitsReopening() }

// Settle notes that every shard is accounted for.
func (e *Edit) Settle() error {
	if rank, _ := decodeRank(editKey, e.last); rank == e.mark.epoch {
		return nil
	}
	e.settled = e.mark.epoch
	return e.Interrupt()
}

// Interrupt makes every other Edit fail.
func (e *Edit) Interrupt() error {
	_, err := e.write(nil)
	return err
}

// PutSpecs is Admin.PutSpecs.
func (e *Edit) PutSpecs(specs []*api.Spec) error { return putSpecs(specs, e.write) }

// PutRemoval gives a shard back the last record that the stores have lost. Its term is above all from before the reopening.
func (e *Edit) PutRemoval(name string) error {
	key, last := recordPrefix+name, shard.Removal(name, shard.EpochStart(e.mark.epoch))
	_, err := e.write([]Op{unlessAtLeast(key, 1, Put(key, encodeMessage(last.GetTerm(), last)))})
	return err
}

func (e *Edit) write(ops []Op) (Result, error) {
	for {
		if e.sent == nil {
			sum := sha256.Sum256(fmt.Append(slices.Clone(e.last), e.admin.s.Rand().Uint64()))
			e.sent = encode(e.settled, fmt.Appendf(nil, "%x", sum[:16]))
		}
		result, err := transact(e.admin.global, &Txn{
			If: []Cond{e.mark.unchanged(), Is(editKey, e.last)}, Then: append(slices.Clip(ops), Put(editKey, e.sent)), Else: []Op{Get(editKey)},
		})
		if err != nil {
			return result, inStore("", err)
		}
		if !result.Succeeded && !bytes.Equal(result.Results[0].Value(), e.sent) {
			return result, fmt.Errorf("the fleet was %w", ErrConflict)
		}
		if e.last, e.sent = e.sent, nil; result.Succeeded {
			return result, nil
		}
	}
}
