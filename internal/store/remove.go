package store

import (
	"errors"
	"slices"
	"strings"

	"cellmend/api"
)

// ErrHostAlive means that a host can't be removed, since it holds its lease.
var ErrHostAlive = errors.New("the host is still running")

// RemoveHost unregisters the replicas of a host that has stopped, and marks it as removed. The mark
// tells an agent that lists the store again that nothing was lost. A host that returns overwrites it.
func (a *Admin) RemoveHost(host *api.Host) error {
	cell, name, marked := host.GetCell(), host.GetName(), host.CloneVT()
	marked.Removed = true
	index := placedPrefix + name + "/"
	placed, err := a.list(cell, index)
	if err != nil {
		return err
	}
	var ops []Op
	for _, p := range placed[0] {
		key := replicaPrefix + strings.TrimPrefix(p.Key, index)
		ops = append(ops, Nest(&Txn{If: []Cond{Is(key, p.Value)}, Then: []Op{Delete(key), Delete(p.Key)}}))
	}
	ops = append(ops, Put(hostPrefix+name, encodeMessage(0, marked)))
	run, _, err := a.open(cell)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(ops, registerPack) {
		result, err := run(&Txn{Then: []Op{Nest(&Txn{If: []Cond{Is(alivePrefix+name, nil)}, Then: batch})}})
		if err != nil {
			return err
		}
		if !result.Results[0].Succeeded {
			return ErrHostAlive
		}
	}
	return nil
}
