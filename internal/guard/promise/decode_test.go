package promise

import (
	"bytes"
	"errors"
	"testing"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/shard"
)

func FuzzDecodeState(f *testing.F) {
	valid, err := (&api.GuardState{LostData: true, Promise: &api.Promise{
		Identity: &api.Identity{Replica: "a1"}, Token: &api.Token{Term: 3, Seq: 1, Holder: "agent"},
		Record: &api.Record{Term: 2, Primary: "a1", Cohort: []*api.Member{{Id: "a1"}}},
	}}).MarshalVT()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(valid)
	f.Add(valid[:len(valid)/2])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, value []byte) {
		state, err := decodeState(append([]byte{}, value...))
		if err != nil {
			if !errors.Is(err, disk.ErrCorrupt) {
				t.Fatalf("%v is not reported as corruption", err)
			}
			return
		}
		encoded, err := state.MarshalVT()
		if err != nil {
			t.Fatal(err)
		}
		if again, err := decodeState(encoded); err != nil || !again.EqualVT(state) || state.Promise.Identity.Replica == "" {
			t.Fatalf("%v came back as %v, %v", state, again, err)
		}
	})
}

func FuzzDecodeWitness(f *testing.F) {
	f.Add(witnessState{term: 3, seq: 1, position: shard.Position{Term: 2, Index: 9}, proven: true}.appendTo(nil))
	f.Add(witnessState{proven: true, lost: true}.appendTo(nil))
	f.Add([]byte{provenBit})
	f.Fuzz(func(t *testing.T, value []byte) {
		got := decodeWitness(value)
		if got.proven && got.lost || got != (witnessState{}) && !bytes.Equal(got.appendTo(nil), value) {
			t.Fatalf("%x decodes to %+v", value, got)
		}
	})
}
