package store

import (
	"time"

	"cellmend/api"
)

// PutOpenFaults stores an agent's open faults in its cell's store, for its next run. The value's rank is the time.
func (a *Admin) PutOpenFaults(agent *api.Agent, faults []*api.Fault) error {
	_, err := a.inOwnCell(agent, Put(faultsPrefix+agent.GetName(), encodeMessage(uint64(a.s.Wall().UnixMilli()), &api.Survey{Faults: faults})))
	return err
}

// inOwnCell runs an operation in the store of the agent that this Admin serves. It reads the
// store's mark again only after a failure, so that a fleet which has just become quiet reads no record.
func (a *Admin) inOwnCell(agent *api.Agent, op Op) (result Result, err error) {
	run := a.ownCell
	if run == nil {
		if run, _, err = a.open(agent.GetCell()); err != nil {
			return result, err
		}
	}
	result, err = run(&Txn{Then: []Op{op}})
	if a.ownCell = run; err != nil {
		a.ownCell = nil
	}
	return result, err
}

// OpenFaults returns what PutOpenFaults last stored, and when.
func (a *Admin) OpenFaults(agent *api.Agent) ([]*api.Fault, time.Time, error) {
	key := faultsPrefix + agent.GetName()
	result, err := a.inOwnCell(agent, Get(key))
	if err != nil {
		return nil, time.Time{}, err
	}
	at, _ := decodeRank(key, result.Results[0].Value()) // decodeMessage reports the same error
	stored, err := decodeMessage[api.Survey](key, result.Results[0].Value())
	return stored.GetFaults(), time.UnixMilli(int64(at)), err
}
