package postgres

import (
	"testing"
	"time"
)

func TestSessionThatTurnsSynchronousCommitOffHearsOfItsCommitOnlyWithAQuorum(t *testing.T) {
	withAndWithoutBuffers(t, func(t *testing.T, a, b *node, stop func()) {
		const off = "set synchronous_commit = off"
		for _, story := range []struct{ before, commit, rows string }{
			{off, insert("a"), "a"},
			{"set synchronous_commit = local", insert("b"), "a b"},
			{"begin; set local synchronous_commit = off; " + insert("c"), "commit", "a b c"},
			{off, "do $$ begin " + insert("d") + "; commit; end $$", "a b c d"},
			{off + "; begin; " + insert("e") + "; prepare transaction 'p'", "commit prepared 'p'", "a b c d e"},
			{off + "; begin; " + insert("f"), "prepare transaction 'q'", "a b c d e q"},
			{off, "rollback prepared 'q'", "a b c d e"},
		} {
			hasty := a.connect()
			query(t, hasty, story.before)
			stop()
			heard := begin(t, hasty, story.commit)
			eventually(t, "the server has done it", func() bool {
				return a.inside("select concat_ws(' ', ("+listRows+"), (select gid from pg_prepared_xacts))") == story.rows
			})
			if time.Sleep(quiet); len(heard) > 0 {
				t.Errorf("after %q, %q was answered with no quorum", story.before, story.commit)
			}
			if stop = replicate(a, b); <-heard != "" {
				t.Fatalf("%q failed", story.commit)
			}
		}
	})
}
