package etcd

import (
	"context"
	"io"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"cellmend/internal/timing"
)

// bufferedStream still has responses to give after its context has ended, as gRPC's may.
type bufferedStream struct {
	pb.Watch_WatchClient
	revision, last int64
}

func (s *bufferedStream) Recv() (*pb.WatchResponse, error) {
	if s.revision++; s.revision > s.last {
		return nil, io.EOF
	}
	return &pb.WatchResponse{Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: s.revision}}}}, nil
}

func TestWatchThatIsEndingSkipsNoRevision(t *testing.T) {
	const revisions = 100
	w := &watcher{c: &Client{options: Options{Timing: timing.Default()}}, batches: make(chan batch, revisions)}
	w.ctx, w.cancel = context.WithCancelCause(t.Context())
	w.Close()
	silence := time.NewTimer(time.Hour)
	defer silence.Stop()
	if w.receive(&bufferedStream{last: revisions}, 0, silence) == nil {
		t.Error("the watch did not end")
	}
	close(w.batches)
	var previous int64
	for b := range w.batches {
		if b.revision != previous+1 {
			t.Fatalf("revision %d followed %d", b.revision, previous)
		}
		previous = b.revision
	}
}
