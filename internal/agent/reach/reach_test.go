package reach_test

import (
	"testing"
	"time"

	"cellmend/internal/agent/reach"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

func TestASilentMachineGetsOneSearchAtATimeUntilAnythingOnItAnswers(t *testing.T) {
	const replicas, roundTrip = 100, 10 * time.Millisecond
	for name, answer := range map[string]func(*reach.Machine){
		"its host":    func(m *reach.Machine) { m.NoteHost(true) },
		"one replica": (*reach.Machine).NoteReplica,
	} {
		t.Run(name, func(t *testing.T) {
			world := sched.NewWorld(1)
			defer world.Close()
			p := world.NewProcess()
			m := reach.New(p, timing.Default())
			world.Do(p, func() { m.NoteHost(false) })
			searches, sought, found, back := 0, map[int]bool{}, map[int]bool{}, false
			for replica := range replicas {
				look := func() bool {
					searches, sought[replica] = searches+1, true
					if p.Sleep(roundTrip); back {
						found[replica] = true
						answer(m)
					} else {
						m.NoteHost(false)
					}
					return true
				}
				p.Go(func() {
					for !found[replica] {
						m.Search(0, func() {}, look)
					}
				})
			}
			if world.Run(10 * time.Second); searches > 201 || len(sought) != replicas {
				t.Errorf("in 10 s there were %d searches, for %d replicas", searches, len(sought))
			}
			back = true
			if world.Run(100 * time.Millisecond); len(found) != replicas {
				t.Errorf("only %d replicas were found at once", len(found))
			}
		})
	}
}
