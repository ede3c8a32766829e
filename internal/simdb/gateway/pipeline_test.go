package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"cellmend/client"
	"cellmend/internal/simdb"
)

func TestNoCommandStartsAfterItsTimeout(t *testing.T) {
	f := newFleet(t, 2, simdb.Options{})
	options := f.options()
	options.Timeout, options.Agents = 2*time.Second, options.Agents[1:]
	c, err := client.New(t.Context(), options)
	for err != nil && t.Context().Err() == nil { // so short a timeout may not do on a busy machine
		c, err = client.New(t.Context(), options)
	}
	for _, m := range f.shards[0].members {
		f.shards[0].stop(m)
	}
	conn := must(net.Dial("tcp", f.gatewayOf(c)))
	defer conn.Close()
	// The reads of the shard that is down use up the time. They are longer than the gateway's first buffer.
	down := strings.Repeat("GET {@s0}"+strings.Repeat("k", 1000)+"\r\n", 3)
	must(io.WriteString(conn, "AUTH "+password+"\r\n"+down+"SET {@s1}k late\r\n"))
	replies, last := bufio.NewReader(conn), ""
	for range 5 {
		last = must(replies.ReadString('\n'))
	}
	if _, found, err := f.client().Get(t.Context(), "{@s1}k"); found || err != nil || !strings.HasPrefix(last, "-REFUSED") {
		t.Errorf("the late write gave %q, and was found: %v, %v", last, found, err)
	}
}

func TestAnIdlePortAnswersEveryReadOfAPipelineWithLongValues(t *testing.T) {
	const keys = 20
	f := newFleet(t, 1, simdb.Options{})
	ctx, value := t.Context(), strings.Repeat("v", client.MaxValue)
	gateway, primary := redisAt(t, f.gateway()), redisAt(t, f.shards[0].members[0].GetDbAddr())
	for name, c := range map[string]struct {
		port    *redis.Client
		deleted string
	}{
		"a gateway, with each key deleted":   {gateway, "k"},
		"a gateway, with other keys deleted": {gateway, "other"},
		"a primary":                          {primary, "k"},
	} {
		for i := range keys {
			must(gateway.Set(ctx, fmt.Sprint("k", i), value, 0).Result())
		}
		// Short reads lead the port to expect more of them.
		for range 3 {
			pipe := c.port.Pipeline()
			for range 100 {
				pipe.Get(ctx, "none")
			}
			_, _ = pipe.Exec(ctx) // none is found
		}
		pipe, reads := c.port.Pipeline(), []*redis.StringCmd{}
		for i := range keys {
			reads = append(reads, pipe.Get(ctx, fmt.Sprint("k", i)))
			pipe.Del(ctx, fmt.Sprint(c.deleted, i))
		}
		if _, err := pipe.Exec(ctx); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		for i, read := range reads {
			if read.Err() == nil && read.Val() != value {
				t.Errorf("%s: read %d gave %d bytes", name, i, len(read.Val()))
			}
		}
	}
}
