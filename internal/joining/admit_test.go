package joining

import (
	"testing"

	"cellmend/internal/config"
)

func TestOnlyAMachineItselfJoinsAtAnAddressThatTheFleetHas(t *testing.T) {
	cfg := &config.Config{
		Cells:    []config.Cell{{Agents: []config.Agent{{Addr: "10.0.0.1:7401"}}, Hosts: []config.Host{{Addr: "10.0.0.2:7400"}}}},
		Gateways: []config.Gateway{{Addr: "10.0.0.3:5432", Aliases: []string{"10.0.0.4"}}},
	}
	for _, machine := range []string{"10.0.0.1", "10.0.0.2", "10.0.0.3", "10.0.0.4", "[::ffff:10.0.0.3]"} {
		if checkSource(t.Context(), cfg, machine+":9000", "10.0.0.9:50000") == nil {
			t.Errorf("another machine joined as %s", machine)
		}
	}
	for addr, from := range map[string]string{"10.0.0.1:9000": "10.0.0.1:50000", "10.0.0.8:7400": "10.0.0.9:50000"} {
		if err := checkSource(t.Context(), cfg, addr, from); err != nil {
			t.Error(err)
		}
	}
}
