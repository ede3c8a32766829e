package cpu

import (
	"os"
	"testing"
	"testing/fstest"
	"time"

	"golang.org/x/sys/unix"
)

func TestTotalsCountOnlyTheProcessorsThatAreAllowed(t *testing.T) {
	proc := t.TempDir()
	err := os.CopyFS(proc, fstest.MapFS{
		"stat":         {Data: []byte("cpu  0 0 0 0 0 0 0 0 0 0\ncpu0 100 0 100 500 100 0 0 200 0 0\ncpu1 900 50 50 0 0 0 0 0 0 0\n")},
		"pressure/cpu": {Data: []byte("some avg10=0.00 avg60=0.00 avg300=0.00 total=3000000\n")},
	})
	if err != nil {
		t.Fatal(err)
	}
	var allowed unix.CPUSet
	for number, want := range []Totals{
		{All: 10 * time.Second, Idle: 6 * time.Second, Stolen: 2 * time.Second},
		{All: 20 * time.Second, Idle: 6 * time.Second, Stolen: 2 * time.Second, ProcessorPressure: 3 * time.Second},
	} {
		allowed.Set(number)
		if got, err := readTotals(proc, &allowed); err != nil || got != want {
			t.Errorf("with %d processors: got %+v and %v, want %+v", number+1, got, err, want)
		}
	}
}

func TestThisKernelHasTotals(t *testing.T) {
	if got, err := TotalsFor(0); err != nil || got.All <= 0 || got.Idle+got.Stolen > got.All {
		t.Errorf("got %+v and %v", got, err)
	}
}
