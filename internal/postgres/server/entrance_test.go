package server

import (
	"os"
	"testing"
)

func TestAnEntranceIsToldOfTheWorkersThatEnteredBeforeIt(t *testing.T) {
	const gone = 1<<22 + 1 // above any process ID
	p, own := new(Process), uint32(os.Getpid())
	for _, entrant := range []Entrant{{Process: own, Database: 5}, {Process: own, Database: 6, Client: true}, {Process: gone, Database: 7}} {
		if err := p.door.admit(t.Context(), entrant); err != nil {
			t.Fatal(err)
		}
	}
	if residents := p.HoldEntrance(nil); len(residents) != 1 || residents[0].Database != 5 {
		t.Errorf("its residents are %+v", residents)
	}
}
