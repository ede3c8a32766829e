package fault_test

import (
	"testing"

	"cellmend/api"
	"cellmend/internal/fault"
)

func TestACopysProgressIsPutInWords(t *testing.T) {
	for want, p := range map[string]*api.CopyProgress{
		"waiting for b1 to begin":              {},
		"3.0 GiB so far from b1, at 1.0 MiB/s": {DoneBytes: 3 << 30, BytesPerSecond: 1 << 20},
		"25% of 4.0 GiB from b1, at 32 MiB/s, about 1m36s left, 512 MiB reused, yielding to commits": {
			TotalBytes: 4 << 30, DoneBytes: 1 << 30, ReusedBytes: 512 << 20, BytesPerSecond: 32 << 20, LeftMs: 95_500, Yielding: true,
		},
	} {
		if p.Source = "b1"; fault.CopyProgress(p) != want {
			t.Errorf("got %q, want %q", fault.CopyProgress(p), want)
		}
	}
}
