package layout_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// A gateway and a port run on different machines, and often of different releases. All that they share is the protocol.
func TestAGatewayAndAPortShareOnlyTheProtocol(t *testing.T) {
	const top = "cellmend/internal/postgres/"
	for name, banned := range map[string][]string{"pgwire": {"port", "gateway"}, "port": {"gateway"}, "gateway": {"port"}} {
		used, err := exec.CommandContext(t.Context(), "go", "list", "-deps", top+name).Output()
		if err != nil {
			t.Fatal(err)
		}
		for _, other := range banned {
			if slices.Contains(strings.Fields(string(used)), top+other) {
				t.Errorf("%s depends on %s", name, other)
			}
		}
	}
}
