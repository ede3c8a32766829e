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
	var running, ended mark
	pprof.Do(t.Context(), pprof.Labels(labelKey, "s1-a1"), func(context.Context) {
		running = ownMark()
		go func() { go func() { <-end }() }()
	})
	pprof.Do(t.Context(), pprof.Labels(labelKey, "s1-a11"), func(context.Context) { ended = ownMark() })
	for range 1000 {
		go func() { <-end }()
	}
	if c.has(ended) {
		t.Error("a run that left nothing was found to have a goroutine")
	}
	if !c.has(running) || !strings.Contains(stacksOf("s1-a1"), t.Name()) {
		t.Error("the replica's goroutine was missed")
	}
	for _, other := range []string{"s1-a", "s1-a11", "goroutine", labelKey} {
		if stacksOf(other) != "" {
			t.Errorf("%s was found to have a goroutine", other)
		}
	}
	close(end)
	for began := time.Now(); c.has(running); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("a goroutine that has ended is still counted")
		}
	}
}
