package main

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestPatchesAndTrialsStillFitTheProduct(t *testing.T) {
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	// The other detectors differ from one of these only in a name or a number.
	rules := []string{"Peak", "200ms", machines}
	if testing.Short() {
		rules = rules[:1]
	}
	for _, rule := range rules {
		overlay, err := writeOverlay(root, t.TempDir(), rule)
		if err != nil {
			t.Fatal(err)
		}
		build := exec.CommandContext(t.Context(), "go", "test", overlay, "-vet=off", "-c", "-o", t.TempDir(), "./internal/lab/sim")
		build.Dir = root
		if out, err := build.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", rule, err, out)
		}
	}
}
