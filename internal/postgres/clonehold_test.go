package postgres

import (
	"io"
	"testing"

	"cellmend/internal/postgres/server"
)

func TestCopyAfterOneThatACloneSpoiledIsSpared(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"primary", "standby"} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			a, b, _ := newPairWithTemplate(t)
			source := map[string]*node{"primary": a, "standby": b}[from]
			duringCopy := func(work func()) {
				stream := copyStream{source: source}
				must(t, source.do(func() (err error) { stream.reader, err = streamer{source.engine}.OpenCopy(); return err }))
				defer func() { must(t, source.do(func() error { stream.reader.Close(); return nil })) }()
				_, err := io.ReadFull(stream, make([]byte, 1<<10))
				must(t, err)
				work()
				_, err = io.Copy(io.Discard, stream)
				must(t, err)
			}
			const clone = "create database march template shop strategy file_copy"
			duringCopy(a.cloneAndEmpty)
			duringCopy(func() {
				if _, err := server.Row(t.Context(), a.connect(), clone); err == nil {
					t.Error("the template was cloned during the next copy too")
				}
			})
			a.run(clone)
		})
	}
}
