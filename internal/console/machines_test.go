package console_test

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"cellmend/api"
	"cellmend/internal/console/text"
)

// fleetWithVerdicts has a sick machine in cell a, a full one in b, and one that is well in c.
func fleetWithVerdicts(t *testing.T) *fleet {
	f := newFleet(t, 8)
	verdict := func(host string, state api.MachineState, evidence string) []*api.Machine {
		return []*api.Machine{{
			Host: host, State: state, Evidence: evidence, SinceUnixMs: f.world.Now().UnixMilli(),
			Draining: state == api.MachineState_MACHINE_SICK, Replicas: &api.ReplicaTally{Primaries: 2},
		}}
	}
	f.machines = map[string][]*api.Machine{
		"a": verdict("a-host1", api.MachineState_MACHINE_SICK, "it is robbed"),
		"b": verdict("b-host1", api.MachineState_MACHINE_FULL, "it is never idle"),
		"c": verdict("c-host1", api.MachineState_MACHINE_WELL, ""),
	}
	f.world.Run(3 * time.Second)
	return f
}

func TestStatusAndMetricsShowMachinesThatAreNotWell(t *testing.T) {
	f := fleetWithVerdicts(t)
	status := text.Overview(f.overview("d-agent1"))
	wantText(t, status, "a-host1 SICK", "move to machines with room it is robbed", "b-host1 FULL", "stay it is never idle")
	if strings.Contains(status, "c-host1") {
		t.Errorf("a machine that is well is listed:\n%s", status)
	}
	_, body := f.serve("b-agent1").get(t, "/metrics?token="+token)
	wantText(t, body, `cellmend_machines{state="full"} 1`, `cellmend_machines{state="sick"} 0`)

	f.isolate("a", true)
	f.world.Run(5 * time.Second)
	if status = text.Overview(f.overview("d-agent1")); strings.Contains(status, "SICK") {
		t.Errorf("an old verdict is shown as if it still held:\n%s", status)
	}
}

func TestTheDashboardShowsMachinesThatAreNotWell(t *testing.T) {
	b, f := newBrowser(t), fleetWithVerdicts(t)
	b.do(chromedp.Navigate(f.serve("d-agent1").URL + "/?token=" + token))
	for place, words := range map[string]string{
		"a":       "1 machine sick: a-host1",
		"b-host1": "it is never idle. Its primaries stay",
	} {
		b.run(`location.hash = '#` + place + `'`)
		b.awaitText("side", words)
	}
}
