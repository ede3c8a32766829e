// Package schedtest helps the tests of code that goes by clocks.
package schedtest

import (
	"testing"
	"time"
	"unsafe"
)

// BeforeSuspension returns t as it would be if the machine had since been suspended for a while: that much earlier by the wall clock alone.
func BeforeSuspension(test testing.TB, t time.Time, while time.Duration) time.Time {
	earlier := t.Add(-while)
	(*struct {
		wall      uint64
		monotonic time.Duration
	})(unsafe.Pointer(&earlier)).monotonic += while
	if earlier.Sub(t) != 0 || t.Round(0).Sub(earlier) != while {
		test.Fatal("a time.Time is no longer laid out as this test expects")
	}
	return earlier
}
