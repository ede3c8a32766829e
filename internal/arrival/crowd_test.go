package arrival

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestManyLateClientsOnABusyMachineAreACrowd(t *testing.T) {
	for name, test := range map[string]struct {
		clients            int
		wait               time.Duration
		contended, crowded bool
	}{
		"a storm":                    {crowd, 2 * time.Second, true, true},
		"a few":                      {crowd - 1, 2 * time.Second, true, false},
		"many that get in in time":   {crowd, time.Second, true, false},
		"a stall on an idle machine": {crowd, 2 * time.Second, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := &Meter{Contended: func() bool { return test.contended }}
			for range test.clients {
				c, _ := arrive(m)
				time.AfterFunc(test.wait, c.Admit)
			}
			if time.Sleep(test.wait + time.Second); m.Crowded() != test.crowded {
				t.Errorf("%s: crowded is %t", name, m.Crowded())
			}
			if time.Sleep(remembered); m.Crowded() {
				t.Errorf("%s: the crowd is not forgotten", name)
			}
		})
	}
}
