package store

import (
	"time"

	"cellmend/api"
)

// An agent keeps nothing on disk, so it leaves notes for its next run in its cell's store. A note's rank is the time.

// PutOpenFaults stores an agent's open faults.
func (a *Admin) PutOpenFaults(agent *api.Agent, faults []*api.Fault) error {
	return a.putNote(agent, faultsPrefix, &api.Survey{Faults: faults})
}

// OpenFaults returns what PutOpenFaults last stored, and when.
func (a *Admin) OpenFaults(agent *api.Agent) ([]*api.Fault, time.Time, error) {
	value, at, err := a.note(agent, faultsPrefix)
	if err != nil {
		return nil, at, err
	}
	stored, err := decodeMessage[api.Survey](faultsPrefix+agent.GetName(), value)
	return stored.GetFaults(), at, err
}

// PutGateways stores an agent's last word of the gateways.
func (a *Admin) PutGateways(agent *api.Agent, news []*api.GatewayNews) error {
	return a.putNote(agent, gatewaysPrefix, &api.StoredGateways{Gateways: news})
}

// Gateways returns what PutGateways last stored, and when.
func (a *Admin) Gateways(agent *api.Agent) ([]*api.GatewayNews, time.Time, error) {
	value, at, err := a.note(agent, gatewaysPrefix)
	if err != nil {
		return nil, at, err
	}
	stored, err := decodeMessage[api.StoredGateways](gatewaysPrefix+agent.GetName(), value)
	return stored.GetGateways(), at, err
}

func (a *Admin) putNote(agent *api.Agent, prefix string, note message) error {
	_, err := a.inOwnCell(agent, Put(prefix+agent.GetName(), encodeMessage(uint64(a.s.Wall().UnixMilli()), note)))
	return err
}

func (a *Admin) note(agent *api.Agent, prefix string) (value []byte, at time.Time, err error) {
	key := prefix + agent.GetName()
	result, err := a.inOwnCell(agent, Get(key))
	if err != nil {
		return nil, at, err
	}
	rank, _ := decodeRank(key, result.Results[0].Value()) // decodeMessage reports the same error
	return result.Results[0].Value(), time.UnixMilli(int64(rank)), nil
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
