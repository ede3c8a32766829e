package floor

import (
	"os"
	"strings"
	"testing"
	"time"
)

func TestAFloorPricesItsPath(t *testing.T) {
	costs := Costs{Sync: time.Microsecond, Trip: 100 * time.Microsecond, Handshake: 10 * time.Millisecond}
	for name, want := range map[string]time.Duration{"setting": 402 * time.Microsecond, "silence": 1_031_407 * time.Microsecond} {
		if path, err := Named(name); err != nil || costs.Of(path) != want {
			t.Errorf("%s: %v, %v; want %v", name, costs.Of(path), err, want)
		}
	}
	if _, err := Named("repair"); err == nil || !strings.Contains(err.Error(), "setting") {
		t.Errorf("an unknown name gave %v", err)
	}
}

func TestMeasuringLeavesNothingBehind(t *testing.T) {
	dir := t.TempDir()
	c, err := Measure(t.Context(), dir, "true")
	if left, _ := os.ReadDir(dir); err != nil || len(left) > 0 || min(c.Sync, c.Trip, c.Handshake, c.Start) <= 0 {
		t.Errorf("%+v, %v, and it left %v", c, err, left)
	}
	if _, err := Measure(t.Context(), dir, "absent"); err == nil {
		t.Error("a program that is not there was timed")
	}
}
