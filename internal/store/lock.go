package store

import (
	"bytes"
	"slices"
)

// lock is a key under a lease. Its value is unique to one taking.
type lock struct {
	batcher  *txnBatcher
	mark     *storeIdentity
	lease    *lease
	name     string
	holder   string
	value    []byte
	released bool
	// dropped is set once the key is known to be gone.
	dropped bool
}

func (p *txnBatcher) newLock(name, holder string, rank uint64, elective bool) *lock {
	return &lock{batcher: p, mark: p.link.mark, lease: p.link.lease, name: name, holder: holder, value: encodeLock(rank, holder, elective)}
}

func (k *lock) key() string { return LockPrefix + k.name }

func (k *lock) put() Op { return Put(k.key(), k.value).Under(k.lease.id) }

// Holder implements Lock.
func (k *lock) Holder() string { return k.holder }

// Held implements Lock.
func (k *lock) Held() bool { return !k.released && k.batcher.link.holds(k.lease) }

// Release implements Lock.
func (k *lock) Release() {
	if k.end() {
		k.batcher.add(finishing, k.release())
	}
}

// end stops the holder's use of the lock, and reports whether its key is still to be deleted.
func (k *lock) end() bool {
	first := !k.released
	k.released = true
	return first && !k.dropped
}

// gone notes that the lock's key has been deleted.
func (k *lock) gone() {
	if k.dropped = true; k.batcher.taken[k.name] == k {
		delete(k.batcher.taken, k.name)
	}
}

// release deletes the lock if it is this one, and also runs the given operations.
func (k *lock) release(also ...Op) *job {
	drop := Nest(&Txn{If: []Cond{Is(k.key(), k.value)}, Then: []Op{Delete(k.key())}})
	return &job{name: k.name, mark: k.mark, background: true, lease: k.lease, txn: &Txn{Then: append(also, drop)}, then: k.gone}
}

// take runs a transaction that may take the lock, and reports whether it has, which
// took tells from its result. If its outcome is unknown, it is sent again, and
// then first looks whether the earlier request took the lock. If it did, only its reads are repeated.
//
// If it has not, that request may yet arrive, after any release, and leave a lock that
// nobody knows of under a live lease. So a release follows that also runs burn,
// which must move the counter on so that the request's conditions can never hold.
func (k *lock) take(c class, txn *Txn, burn Op, took func(Result) bool) (won bool, result Result, err error) {
	p := k.batcher
	j := &job{name: k.name, mark: k.mark, txn: txn, undo: k.release(burn)}
	j.again = func(j *job) bool {
		// If another call of this agent got the same seq or term, this one never can, and the lock is not its to release.
		if twin := p.taken[k.name]; twin != nil && twin.mark == k.mark && bytes.Equal(twin.value, k.value) {
			j.undo = nil
		} else {
			reads := slices.DeleteFunc(slices.Clone(txn.Then), func(op Op) bool { return op.Kind != OpGet })
			j.txn = &Txn{If: []Cond{Is(k.key(), k.value)}, Then: reads, Else: []Op{Nest(txn)}}
		}
		return !k.lease.ended
	}
	j.then = func() {
		switch result = j.result; {
		case j.err != nil:
			return
		case j.txn == txn:
			won = took(result)
		case result.Succeeded:
			won = true
		default:
			result = result.Results[0]
			won = took(result)
		}
		if won {
			p.taken[k.name] = k
		} else {
			p.cleanUp(j)
		}
	}
	_, err = p.do(c, j)
	return won, result, err
}
