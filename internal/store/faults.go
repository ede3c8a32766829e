package store

import (
	"time"

	"cellmend/api"
)

// PutOpenFaults stores an agent's open faults in its cell's store, for its next run. The value's rank is the time.
func (a *Admin) PutOpenFaults(agent *api.Agent, faults []*api.Fault) error {
	run, _, err := a.open(agent.GetCell())
	if err == nil {
		_, err = run(&Txn{Then: []Op{Put(faultsPrefix+agent.GetName(), encodeMessage(uint64(a.s.Wall().UnixMilli()), &api.Survey{Faults: faults}))}})
	}
	return err
}

// OpenFaults returns what PutOpenFaults last stored, and when.
func (a *Admin) OpenFaults(agent *api.Agent) ([]*api.Fault, time.Time, error) {
	run, _, err := a.open(agent.GetCell())
	if err != nil {
		return nil, time.Time{}, err
	}
	key := faultsPrefix + agent.GetName()
	result, err := run(&Txn{Then: []Op{Get(key)}})
	if err != nil {
		return nil, time.Time{}, err
	}
	at, _ := decodeRank(key, result.Results[0].Value()) // decodeMessage reports the same error
	stored, err := decodeMessage[api.Survey](key, result.Results[0].Value())
	return stored.GetFaults(), time.UnixMilli(int64(at)), err
}
