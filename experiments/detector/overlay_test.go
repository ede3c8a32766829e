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
	// The adaptive detectors differ only in a name, so one stands for all.
	overlay, err := writeOverlay(root, t.TempDir(), "Peak")
	if err != nil {
		t.Fatal(err)
	}
	build := exec.CommandContext(t.Context(), "go", "test", overlay, "-vet=off", "-c", "-o", t.TempDir(), "./internal/lab/sim")
	build.Dir = root
	if out, err := build.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
