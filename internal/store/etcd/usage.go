package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// A member that cellmend runs answers this method with its Usage, as JSON.
const (
	UsageService = "cellmend.v1.Store"
	UsageMethod  = "Usage"
)

// Latency's buckets are an eighth of a doubling wide, from fastest up to about a minute.
const (
	bucketsPerDoubling = 8
	latencyBuckets     = 20 * bucketsPerDoubling
	fastest            = 64 * time.Microsecond
)

// Usage is the load on a store, counted by its members.
type Usage struct {
	// Requests counts the key-value requests, probes included.
	Requests uint64
	// RecordsRead counts the keys that they returned, and RecordsWatched the events sent.
	RecordsRead, RecordsWatched uint64
	// LockAttempts counts the operations that could take a lock, whether or not they did.
	LockAttempts uint64
	// Latency counts requests by the time that the member took.
	Latency [latencyBuckets]uint64
	// Runs has a sum's parts, by a name for each run of a member's process.
	Runs map[string]Usage `json:",omitempty"`
}

// Count adds one request.
func (u *Usage) Count(took time.Duration) {
	bucket := math.Ceil(math.Log2(float64(max(took, fastest))/float64(fastest)) * bucketsPerDoubling)
	u.Requests++
	u.Latency[min(int(bucket), latencyBuckets-1)]++
}

// Quantile is an upper bound, within a tenth, on the time taken by that share of requests.
func (u Usage) Quantile(q float64) time.Duration {
	var seen uint64
	for bucket, n := range u.Latency {
		if seen += n; n > 0 && float64(seen) >= q*float64(u.Requests) {
			return time.Duration(float64(fastest) * math.Exp2(float64(bucket)/bucketsPerDoubling))
		}
	}
	return 0
}

// Since is the load after an earlier reading. A member that has started since
// counts from its start, and one that no longer answers is left out.
func (u Usage) Since(earlier Usage) Usage {
	sum := Usage{Runs: map[string]Usage{}}
	for run, now := range u.Runs {
		now.combine(earlier.Runs[run], func(a, b uint64) uint64 { return a - min(a, b) })
		sum.Runs[run] = now
		sum.combine(now, func(a, b uint64) uint64 { return a + b })
	}
	return sum
}

func (u *Usage) combine(with Usage, f func(a, b uint64) uint64) {
	u.Requests, u.LockAttempts = f(u.Requests, with.Requests), f(u.LockAttempts, with.LockAttempts)
	u.RecordsRead, u.RecordsWatched = f(u.RecordsRead, with.RecordsRead), f(u.RecordsWatched, with.RecordsWatched)
	for i, n := range with.Latency {
		u.Latency[i] = f(u.Latency[i], n)
	}
}

// Usage sums the load on the members that answer, since each started. It fails
// if none does, as with an etcd that cellmend does not run.
func (c *Client) Usage(ctx context.Context) (Usage, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timing.Store().Request())
	defer cancel()
	parts, failed := make([]Usage, len(c.options.Addrs)), make([]error, len(c.options.Addrs))
	var asking sync.WaitGroup
	for i, addr := range c.options.Addrs {
		asking.Go(func() { failed[i] = c.memberUsage(ctx, addr, &parts[i]) })
	}
	asking.Wait()
	all := Usage{Runs: map[string]Usage{}}
	for _, part := range parts {
		maps.Copy(all.Runs, part.Runs)
	}
	if len(all.Runs) == 0 {
		return Usage{}, errors.Join(failed...)
	}
	return all.Since(Usage{}), nil
}

func (c *Client) memberUsage(ctx context.Context, addr string, into *Usage) error {
	cc, err := c.open(addr, nil)
	if err != nil {
		return err
	}
	defer cc.Close()
	var answer wrapperspb.BytesValue
	if err := cc.Invoke(ctx, "/"+UsageService+"/"+UsageMethod, &emptypb.Empty{}, &answer); err != nil {
		return translate(err)
	}
	return json.Unmarshal(answer.GetValue(), into)
}
