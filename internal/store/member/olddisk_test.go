package member_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"cellmend/internal/store/member"
)

// awaitLogged waits for a member's own log to name a shard.
func (r *rig) awaitLogged(name, shard string) {
	r.t.Helper()
	r.eventually(func() error {
		logs, err := filepath.Glob(filepath.Join(r.Member(name).DataDir, name, "member", "wal", "*.wal"))
		for _, log := range logs {
			if content, _ := os.ReadFile(log); bytes.Contains(content, []byte(shard)) { // it may have just been moved
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("the log of %s lacks %s", name, shard))
	})
}

func TestAMemberOnAnOlderDiskCatchesUp(t *testing.T) {
	const name = "global-3"
	r := newRig(t, 3)
	session, options, image := r.join(), r.Member(name), t.TempDir()
	write := func(shard string) {
		r.commit(session, shard)
		r.awaitLogged(name, shard)
	}
	write("before-the-image")
	must(t, r.Stop(name))
	must(t, os.CopyFS(image, os.DirFS(options.DataDir)))
	r.Start(name)
	write("after-the-image")
	write("once-that-is-acknowledged")
	must(t, r.Stop(name))
	must(t, r.Wipe(name))
	must(t, os.CopyFS(options.DataDir, os.DirFS(image)))

	// It is restarted as its unit would restart it, provided that its data has been kept.
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() {
		err := member.Run(ctx, options)
		if kept, _ := filepath.Glob(filepath.Join(options.DataDir, name+".old-*", "member")); errors.Is(err, member.ErrOldDisk) && len(kept) == 1 {
			err = member.Run(ctx, options)
		}
		ended <- err
	}()
	defer func() {
		cancel()
		must(t, <-ended)
	}()
	write("after-the-restore")
}
