package wal

import (
	"math/rand/v2"
	"testing"
)

func TestBlocksHoldWhatWasAddedAndNotCut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var set Blocks
	var model [300]bool
	for range 3000 {
		from := random.Uint32N(290)
		if random.IntN(40) == 0 {
			set = set.Below(from)
			clear(model[from:])
		} else {
			run, lacked := Run{From: from, To: from + 1 + random.Uint32N(6)}, false
			for block := run.From; block < run.To; block++ {
				lacked, model[block] = lacked || !model[block], true
			}
			if grown := set.Add(run); grown != lacked {
				t.Fatalf("adding %v: grown is %v", run, grown)
			}
		}
		for block, want := range model {
			if set.Has(uint32(block)) != want {
				t.Fatalf("block %d in %v: want %v", block, set, want)
			}
		}
	}
}

func TestScatteredBlocksTakeBoundedMemory(t *testing.T) {
	set := Blocks{{From: 0, To: 10}}
	for i := range uint32(3 * maxRuns) {
		set.Add(Run{From: 20 + 2*i, To: 21 + 2*i})
		if len(set) > maxRuns || !set.Has(9) || set.Has(19+2*i) {
			t.Fatalf("after %d blocks, the set of %d runs is too large, has lost its longest, or has filled a gap", i, len(set))
		}
	}
}
