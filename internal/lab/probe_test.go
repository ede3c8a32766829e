package lab

import (
	"testing"

	"cellmend/api"
)

func TestALabIsNotUpUntilItsPrimariesTakeClients(t *testing.T) {
	for name, change := range map[string]func(*api.Status){
		"":         func(*api.Status) {},
		"unopened": func(s *api.Status) { s.ShutOut = "it has yet to commit a write" },
		"starting": func(s *api.Status) { s.Starting = true },
		"unusable": func(s *api.Status) { s.Unusable = "no such library" },
		"cut off":  func(s *api.Status) { s.CutOff = true },
	} {
		primary := &api.Status{Leading: true, Serving: true, Settings: &api.Settings{Apply: true}}
		if change(primary); takesClients(primary) != (name == "") {
			t.Errorf("%q: it takes clients: %t", name, takesClients(primary))
		}
	}
}
