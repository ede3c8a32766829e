package member

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

const (
	pingPath = "/cellmend/ping"
	pingGap  = 10 * time.Millisecond
)

// pingHandler answers after a sync, so that a ping's time covers all that a write needs of a member.
func (m *member) pingHandler(door *peerDoor) http.HandlerFunc {
	// A stalled disk then holds up one thread, however many pings come.
	syncing := make(chan struct{}, 1)
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case syncing <- struct{}{}:
			defer func() { <-syncing }()
		case <-r.Context().Done():
			return
		}
		path := filepath.Join(m.dir(), "ping")
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		// The member's end waits only for the ping that makes the file, since any may stall.
		if errors.Is(err, os.ErrNotExist) {
			err = door.unlessEnded(func() (err error) {
				file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
				return err
			})
		}
		if err == nil {
			defer file.Close()
			_, err = file.Write([]byte{0})
			err = errors.Join(err, unix.Fdatasync(int(file.Fd())))
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	}
}

// post returns an answer's status, or 0 if there is none.
func post(ctx context.Context, client *http.Client, url string) int {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
	if err != nil {
		return 0
	}
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // only so that the connection is used again
	return response.StatusCode
}

// pinger times one peer.
type pinger struct {
	mu           sync.Mutex
	total, count time.Duration
	// sent is when the ping under way began, or zero.
	sent time.Time
}

// run pings until stop ends. The last ping may go on for as long as life, which keeps its connection open.
func (p *pinger) run(life, stop context.Context, client *http.Client, peer string) {
	for more := true; more; more = sched.Rest(stop, pingGap) {
		p.mu.Lock()
		p.sent = time.Now()
		p.mu.Unlock()
		status := post(life, client, peer+pingPath)
		p.mu.Lock()
		took := time.Since(p.sent)
		if !answered(status) {
			took = client.Timeout
		}
		p.total, p.count, p.sent = p.total+took, p.count+1, time.Time{}
		p.mu.Unlock()
	}
}

// take returns the mean so far. A ping that is overdue counts for as long as it has taken so far.
func (p *pinger) take() (mean time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.count > 0 {
		mean = p.total / p.count
	}
	if !p.sent.IsZero() {
		mean = max(mean, (p.total+time.Since(p.sent))/(p.count+1))
	}
	return mean
}
