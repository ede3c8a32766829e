package layout_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// The fault hooks are in every program, so that drills test what ships. Nothing else of the lab is.
func TestEachProgramLinksOnlyWhatItRuns(t *testing.T) {
	const testing = "cellmend/internal/lab cellmend/experiments github.com/google/nftables github.com/anishathalye/porcupine "
	const control = "cellmend/internal/agent cellmend/internal/store cellmend/internal/console go.etcd.io "
	for program, banned := range map[string]string{
		"cellmend":          testing + "cellmend/internal/simdb cellmend/internal/postgres",
		"simdb":             testing + control + "cellmend/internal/postgres",
		"cellmend-mysql":    testing + "cellmend/internal/agent cellmend/internal/simdb cellmend/internal/postgres go.etcd.io",
		"cellmend-postgres": testing + "cellmend/internal/agent cellmend/internal/simdb go.etcd.io/etcd/server",
	} {
		linked, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "cellmend/cmd/"+program).Output()
		if err != nil {
			t.Fatal(err)
		}
		for name := range strings.FieldsSeq(string(linked)) {
			if name != "cellmend/internal/lab/inject" && slices.ContainsFunc(strings.Fields(banned), func(top string) bool { return under(name, top) }) {
				t.Errorf("%s links %s", program, name)
			}
		}
	}
}
