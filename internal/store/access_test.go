package store

import (
	"testing"

	"cellmend/api"
)

func TestAHostMayWriteOnlyItsOwnEntries(t *testing.T) {
	const key = replicaPrefix + "s/s-a1"
	on := func(host, cell, id string) []byte {
		return encodeMessage(0, &api.Registration{Shard: "s", Member: &api.Member{Id: id, Host: host, Cell: cell}})
	}
	own, others := on("h1", "a", "s-a1"), on("h2", "a", "s-a1")
	given := func(c Cond, op Op) Op { return Nest(&Txn{If: []Cond{c}, Then: []Op{op}}) }
	host := func(name, cell string) []byte { return encodeMessage(0, &api.Host{Name: name, Cell: cell}) }
	mark := func(fleet string) Op { return Put(markKey, newMark(owner{fleet, "a"}, "1", 0).value) }
	for want, ops := range map[bool][]Op{
		true: {
			given(Is(markKey, nil), mark("f")), given(Is(markKey, nil), Delete(LockPrefix).Prefix()),
			Get(markKey), Put(alivePrefix+"h1", nil), Put(serialPrefix+"h1", nil), Delete(placedPrefix + "h1/s/s-a1"), Put(hostPrefix+"h1", host("h1", "a")),
			given(Is(key, nil), Put(key, own)), given(Is(key, own), Put(key, own)), given(Is(key, own), Delete(key)),
		},
		false: {
			mark("f"), given(Is(markKey, nil), mark("g")), given(Is(markKey, mark("f").Value), mark("f")), given(Is(markKey, nil), mark("f").Under(1)),
			Delete(markKey), Delete(LockPrefix).Prefix(), given(Is(markKey, nil), Delete(viewPrefix).Prefix()),
			Put(LockPrefix+"s-a1", nil), Delete(LockPrefix + "s-a1"), Delete(counterPrefix + "s-a1"),
			Put(recordPrefix+"s", nil), Put(specPrefix+"s", nil), Put(holdPrefix+"1/s", nil), Put(peerPrefix+"h1", nil), Put(historyPrefix+"1", nil),
			Delete(alivePrefix + "h2"), Delete(alivePrefix + "h10"), Put(placedPrefix+"h10/s/s-a1", nil), Delete(alivePrefix + "h1").Prefix(),
			Put(hostPrefix+"h2", host("h1", "a")), Put(hostPrefix+"h1", host("h2", "a")), Put(hostPrefix+"h1", host("h1", "b")),
			Put(key, own), Delete(key), given(Is(key, others), Put(key, own)), given(Is(key, others), Delete(key)),
			given(Is(key, nil), Put(key, others)), given(Is(key, nil), Put(key, on("h1", "b", "s-a1"))), given(Is(key, nil), Put(key, on("h1", "a", "s-a2"))),
			given(Is(key+"0", nil), Put(key, own)), given(Cond{Key: key, Test: Above, Value: own}, Delete(key)),
			Nest(&Txn{If: []Cond{Is(key, nil)}, Else: []Op{Put(key, own)}}), given(Is(LockPrefix+"s", nil), Delete(LockPrefix+"s")),
		},
	} {
		for i, op := range ops {
			if err := HostMay("f", "a", "h1", &Txn{Then: []Op{op}}); (err == nil) != want {
				t.Errorf("case %d of those that are allowed: %v; got %v", i, want, err)
			}
		}
	}
}
