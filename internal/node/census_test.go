package node

import (
	"context"
	"runtime/pprof"
	"strings"
	"testing"
	"time"
)

func TestACensusFindsJustTheReplicasThatHaveAGoroutine(t *testing.T) {
	var c census
	end := make(chan struct{})
	pprof.Do(t.Context(), pprof.Labels(labelKey, "s1-a1"), func(context.Context) { go func() { <-end }() })
	if !c.has("s1-a1") || !strings.Contains(stacksOf("s1-a1"), t.Name()) {
		t.Error("the replica's goroutine was missed")
	}
	for _, other := range []string{"s1-a", "s1-a11", "goroutine", labelKey} {
		if c.has(other) || stacksOf(other) != "" {
			t.Errorf("%s was found to have a goroutine", other)
		}
	}
	close(end)
	for began := time.Now(); c.has("s1-a1"); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("a goroutine that has ended is still counted")
		}
	}
}
