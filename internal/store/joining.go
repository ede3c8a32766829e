package store

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"cellmend/api"
)

// These are only in the global store.
const (
	grantPrefix  = Root + "grant/"
	usePrefix    = Root + "use/"
	rosterPrefix = Root + "roster/"
)

// ErrUsedUp means that a token has no use left.
var ErrUsedUp = errors.New("the token has been used up")

// forJoining runs transactions in the global store. Hosts may join before the first apply has marked it.
func (a *Admin) forJoining() (func(*Txn) (Result, error), error) {
	run, _, err := a.open("")
	if errors.Is(err, ErrUninitialised) {
		return func(txn *Txn) (Result, error) {
			result, err := transact(a.global, txn)
			return result, inStore("", err)
		}, nil
	}
	return run, err
}

func (a *Admin) doForJoining(ops ...Op) (Result, error) {
	run, err := a.forJoining()
	if err != nil {
		return Result{}, err
	}
	return run(&Txn{Then: ops})
}

func (a *Admin) listForJoining(prefix string) (all []Pair, err error) {
	run, err := a.forJoining()
	if err == nil {
		_, err = listPages(Get(prefix).Prefix(), run, func(page []Pair) bool { all = append(all, page...); return true })
	}
	return all, err
}

// PutGrant stores an operator's signed grant of a token.
func (a *Admin) PutGrant(id string, grant *api.Signed) error {
	_, err := a.doForJoining(Put(grantPrefix+id, encodeMessage(0, grant)))
	return err
}

// DeleteGrant forgets a token and its uses.
func (a *Admin) DeleteGrant(id string) error {
	_, err := a.doForJoining(Delete(grantPrefix+id), Delete(usePrefix+id+"/").Prefix())
	return err
}

// Grant returns a token's grant, or nil.
func (a *Admin) Grant(id string) (*api.Signed, error) {
	result, err := a.doForJoining(Get(grantPrefix + id))
	if err != nil || result.Results[0].Value() == nil {
		return nil, err
	}
	return decodeMessage[api.Signed](grantPrefix+id, result.Results[0].Value())
}

// GrantIDs lists the tokens. A grant may be large, so each is read by itself.
func (a *Admin) GrantIDs() (ids []string, err error) {
	names := Get(grantPrefix).Prefix()
	names.KeysOnly = true
	result, err := a.doForJoining(names)
	if err != nil {
		return nil, err
	}
	for _, p := range result.Results[0].Pairs {
		ids = append(ids, strings.TrimPrefix(p.Key, grantPrefix))
	}
	return ids, nil
}

// Uses returns the hosts that have taken a token's uses, by the use's number.
func (a *Admin) Uses(id string) (map[uint32]string, error) {
	prefix, uses := usePrefix+id+"/", map[uint32]string{}
	pairs, err := a.listForJoining(prefix)
	for _, p := range pairs {
		number, malformed := strconv.ParseUint(strings.TrimPrefix(p.Key, prefix), 10, 32)
		_, host, damaged := decode(p.Key, p.Value)
		uses[uint32(number)], err = string(host), errors.Join(err, malformed, damaged)
	}
	return uses, err
}

// TakeUse gives a host one of a token's uses, and the same one however often it asks. Known has the uses that agents
// remember, which a restored store may have forgotten.
func (a *Admin) TakeUse(id, host string, most uint32, known map[uint32]string) (uint32, error) {
	taken, err := a.Uses(id)
	if err != nil {
		return 0, err
	}
	for _, uses := range []map[uint32]string{known, taken} {
		for number, holder := range uses {
			if holder == host {
				return number, nil
			}
		}
	}
	for number := range most {
		if taken[number] != "" || known[number] != "" {
			continue
		}
		key, value := fmt.Sprint(usePrefix, id, "/", number), encode(0, []byte(host))
		take := Nest(&Txn{If: []Cond{Is(key, nil)}, Then: []Op{Put(key, value)}})
		result, err := a.doForJoining(Nest(&Txn{If: []Cond{atLeast(grantPrefix+id, 0)}, Then: []Op{take, Get(key)}}))
		switch {
		case err != nil:
			return 0, err
		case !result.Results[0].Succeeded:
			return 0, ErrUsedUp
		case string(result.Results[0].Results[1].Value()) == string(value):
			return number, nil
		}
	}
	return 0, ErrUsedUp
}

// ExchangeRoster writes the part of a roster that the global store lacks, and returns what the store had. That copy serves agents that have
// all lost their disks. Revision is that of the roster's publication. The copy is kept under the fleet's authority,
// so that the store of another fleet of the same name retires none of this one's hosts.
func (a *Admin) ExchangeRoster(authority string, own *api.Roster, revision uint64) ([]*api.Roster, error) {
	prefix := rosterPrefix + authority + "/"
	pairs, err := a.listForJoining(prefix)
	if err != nil {
		return nil, err
	}
	ranks := map[string]uint64{}
	for _, p := range pairs {
		ranks[p.Key], _ = decodeRank(p.Key, p.Value) // decodeAll reports the same error
	}
	put := func(name string, rank uint64, piece *api.Roster) {
		if key := prefix + name; err == nil && rank > ranks[key] {
			_, err = a.doForJoining(unlessAtLeast(key, rank, Put(key, encodeMessage(rank, piece))))
		}
	}
	for _, h := range own.GetHosts() {
		rank := uint64(1)
		if h.GetRetired() {
			rank++
		}
		put("host/"+h.GetName(), rank, &api.Roster{Hosts: []*api.RosterHost{h}})
	}
	for _, id := range own.GetRevokedTokens() {
		put("token/"+id, 1, &api.Roster{RevokedTokens: []string{id}})
	}
	put("publication", revision, &api.Roster{Publication: own.GetPublication()})
	stored, damaged := decodeAll[api.Roster](pairs)
	return stored, errors.Join(err, damaged)
}
