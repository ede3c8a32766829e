package gateway

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"cellmend/api"
	"cellmend/client"
	"cellmend/internal/simdb"
)

// redisAt returns a go-redis client as it comes, but that hides no failure by retrying.
func redisAt(t testing.TB, addr string) *redis.Client {
	r := redis.NewClient(&redis.Options{Addr: addr, Password: password, MaxRetries: -1, ReadTimeout: patience})
	t.Cleanup(func() { r.Close() })
	return r
}

func TestGoRedisPipelinesKeepTheirOrderThroughFailovers(t *testing.T) {
	f := newFleet(t, 2, simdb.Options{})
	r, ctx := redisAt(t, f.gateway()), t.Context()
	f.during(4, func(worker int, progress func() bool) {
		for round := int64(0); progress(); round++ {
			pipe := r.Pipeline()
			var want []string
			for step := range int64(3) {
				for k := range 20 {
					key, sum := fmt.Sprint(worker, "-", k), 3*round+step+1
					pipe.IncrBy(ctx, key, 1)
					pipe.Get(ctx, key)
					want = append(want, fmt.Sprintf("incrby %s 1: %d", key, sum), fmt.Sprintf("get %s: %d", key, sum))
				}
			}
			got, err := pipe.Exec(ctx)
			if err != nil || !slices.EqualFunc(got, want, func(cmd redis.Cmder, text string) bool { return cmd.String() == text }) {
				t.Errorf("round %d gave %v: %v", round, err, got)
				return
			}
		}
	})
}

func TestAReadNeverSeesALaterWriteOfItsPipelineThroughFailovers(t *testing.T) {
	f := newFleet(t, 2, simdb.Options{})
	r, ctx := redisAt(t, f.gateway()), t.Context()
	f.during(4, func(worker int, progress func() bool) {
		for held := map[string]string{}; progress(); {
			pipe, want := r.Pipeline(), map[*redis.StringCmd]string{}
			for range 200 {
				switch key, n := fmt.Sprint(worker, "-", rand.N(20)), rand.N(1_000_000); n % 6 {
				case 0:
					held[key] = strconv.Itoa(n)
					pipe.Set(ctx, key, n, 0)
				case 1:
					old, _ := strconv.Atoi(held[key])
					held[key] = strconv.Itoa(old - n)
					pipe.IncrBy(ctx, key, int64(-n))
				case 2:
					delete(held, key)
					pipe.Del(ctx, key)
				default:
					want[pipe.Get(ctx, key)] = held[key]
				}
			}
			answers, _ := pipe.Exec(ctx)
			for _, answer := range answers {
				if err := answer.Err(); err != nil && !errors.Is(err, redis.Nil) {
					t.Error(answer)
					return
				}
			}
			for got, value := range want {
				if got.Val() != value || (got.Err() == nil) != (value != "") {
					t.Errorf("%v, and not %q", got, value)
					return
				}
			}
		}
	})
}

func TestAResentReadGetsWhatTheCallsBeforeItLeft(t *testing.T) {
	get := func(sends int, result string) client.Call {
		return client.Call{Op: client.Get, Sends: sends, Found: true, Result: result}
	}
	set := func(value string, err error) client.Call {
		return client.Call{Op: client.Set, Value: []byte(value), Err: err}
	}
	const refused = "refused"
	for name, c := range map[string]struct {
		calls []client.Call
		want  string
	}{
		"sent once":              {[]client.Call{set("a", nil), get(1, "another's"), set("b", nil)}, "another's"},
		"with no later write":    {[]client.Call{set("a", nil), get(2, "another's"), get(1, "")}, "another's"},
		"first":                  {[]client.Call{get(2, "b"), set("b", nil)}, "before"},
		"after a read":           {[]client.Call{get(1, "a"), get(2, "b"), set("b", nil)}, "a"},
		"after a write":          {[]client.Call{set("a", nil), get(2, "b"), set("b", nil)}, "a"},
		"after a refused write":  {[]client.Call{get(1, "a"), set("x", client.ErrRefused), get(2, "b"), set("b", nil)}, "a"},
		"after an unknown write": {[]client.Call{get(1, "a"), set("x", client.ErrUnknown), get(2, "b"), set("b", nil)}, refused},
		"after nothing known":    {[]client.Call{set("x", client.ErrRefused), get(2, "b"), set("b", nil)}, refused},
	} {
		sent := make([]client.Call, len(c.calls))
		for i := range sent {
			sent[i].Op = c.calls[i].Op
		}
		keys := overwritten(sent)
		before := keys.firstReads(sent)
		for i := range before {
			before[i] = get(1, "before")
		}
		keys.mend(before, c.calls)
		got := c.calls[len(c.calls)-2]
		if errors.Is(got.Err, client.ErrRefused) {
			got.Result = refused
		}
		if got.Result != c.want {
			t.Errorf("a read %s gave %q, and not %q", name, got.Result, c.want)
		}
	}
}

// tool returns a function that runs one of Redis's own programs against addr.
func tool(t *testing.T, name, addr string) func(args ...string) (string, error) {
	if _, err := exec.LookPath(name); err != nil {
		t.Skipf("%s is not installed", name)
	}
	host, port, _ := net.SplitHostPort(addr)
	return func(args ...string) (string, error) {
		cmd := exec.CommandContext(t.Context(), name, append([]string{"-h", host, "-p", port, "-a", password}, args...)...)
		out, err := cmd.CombinedOutput()
		return strings.TrimSpace(string(out)), err
	}
}

func TestRedisCLICountsExactlyThroughFailovers(t *testing.T) {
	f := newFleet(t, 1, simdb.Options{})
	run := tool(t, "redis-cli", f.gateway())
	f.during(2, func(worker int, progress func() bool) {
		for sum := 0; progress(); {
			out, err := run("--no-auth-warning", "-r", "20", "INCRBY", strconv.Itoa(worker), "1")
			if sum += 20; err != nil || len(strings.Fields(out)) != 20 || !strings.HasSuffix(out, "\n"+strconv.Itoa(sum)) {
				t.Errorf("counting to %d gave %q, %v", sum, out, err)
				return
			}
		}
	})
}

func TestRedisBenchmarkMeetsNoErrorThroughFailovers(t *testing.T) {
	f := newFleet(t, 1, simdb.Options{})
	run := tool(t, "redis-benchmark", f.gateway())
	f.during(2, func(worker int, progress func() bool) {
		for progress() {
			out, err := run("-t", "set,get", "-n", "320", "-c", "10", "-P", strconv.Itoa(1+15*worker), "-r", "100", "-q")
			if err != nil || strings.Count(out, "requests per second") != 2 || strings.Contains(out, "WARNING") {
				t.Errorf("%q, %v", out, err)
				return
			}
		}
	})
}

func TestAReplicaShowsItsSettingsAndItsOwnData(t *testing.T) {
	f := newFleet(t, 1, simdb.Options{})
	s, ctx := f.shards[0], t.Context()
	primary, follower := redisAt(t, s.members[0].GetDbAddr()), redisAt(t, s.members[1].GetDbAddr())
	must(primary.Set(ctx, "k", "v", 0).Result())
	s.await(s.members[1], func(status *api.Status) bool { return status.GetAppliedIndex() == 3 })
	for _, c := range []struct {
		on      *redis.Client
		command string
		want    string
	}{
		{primary, "INFO replication", "role:primary\r\nterm:1\r\nproven:yes\r\nstreaming:no\r\ndurable_index:3\r\napplied_index:3\r\n"},
		{primary, "CONFIG GET *", "[fetch yes apply yes ack yes read-only no source none]"},
		{primary, "ATTACH test other", "REFUSED this is a replica of shard s0"},
		{follower, "INFO replication", "read-only:yes\r\nsource:" + s.members[0].GetDbAddr()},
		{follower, "LOCALGET k", "v"},
		{follower, "LOCALSCAN 0", "[0 [k v]]"},
		{follower, "LOCALSCAN -1", "REFUSED a cursor"},
		{follower, "LOCALDIGEST", fmt.Sprint(primary.Do(ctx, "LOCALDIGEST").Val())},
		{follower, "CONFIG SET read-only maybe", "REFUSED read-only is yes or no"},
		{follower, "CONFIG SET read-only no", "OK"},
		{follower, "SET k other", "REFUSED RETRY"},
		{follower, "GET k", "REFUSED RETRY"},
		{follower, "CONFIG SET fetch no", "OK"},
		{follower, "INFO", "role:follower\r\nterm:1\r\nproven:yes\r\nstreaming:no\r\n"},
	} {
		var words []any
		for word := range strings.FieldsSeq(c.command) {
			words = append(words, word)
		}
		value, err := c.on.Do(ctx, words...).Result()
		if err != nil {
			value = err
		}
		if got := fmt.Sprint(value); !strings.Contains(got, c.want) {
			t.Errorf("%s gave %q, without %q", c.command, got, c.want)
		}
	}
}
