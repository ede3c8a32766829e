package logqueue

import (
	"bufio"
	"encoding/json"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

func TestALogThatNobodyReadsHoldsNothingUpAndCountsWhatItDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const total = 5000
		reader, writer := io.Pipe()
		q := New(writer)
		log := slog.New(slog.NewJSONHandler(q, nil))
		for n := range total {
			log.Info(strings.Repeat("x", 1000), "n", n)
		}
		q.Flush()
		written, dropped, last := 0, 0, -1
		for in := bufio.NewScanner(reader); written+dropped < total && in.Scan(); {
			var line struct{ N, Lines int }
			if err := json.Unmarshal(in.Bytes(), &line); err != nil || line.Lines == 0 && line.N <= last {
				t.Fatalf("after line %d came %.80s: %v", last, in.Text(), err)
			}
			if dropped += line.Lines; line.Lines == 0 {
				written, last = written+1, line.N
			}
		}
		if written+dropped != total || written < 900 || written > 2*maxBytes/1000 {
			t.Errorf("%d lines were written, and %d dropped", written, dropped)
		}
	})
}
