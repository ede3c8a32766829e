// Revisions prints each change that the global store has had, up to its last record, by the keys in internal/store/doc.go.
// The recorder runs it as: revisions CERTS-DIR ADDRESS...
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func main() {
	if err := replay(os.Args[1], os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

func replay(certs string, addresses []string) error {
	files := transport.TLSInfo{CertFile: certs + "/operator.crt", KeyFile: certs + "/operator.key", TrustedCAFile: certs + "/ca.crt"}
	credentials, err := files.ClientConfig()
	if err != nil {
		return err
	}
	client, err := clientv3.New(clientv3.Config{Endpoints: addresses, TLS: credentials})
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	newest, err := client.Get(ctx, "/cellmend/view/record/", clientv3.WithLastRev()...)
	if err != nil || len(newest.Kvs) == 0 {
		return fmt.Errorf("no record was read: %w", err)
	}
	out := json.NewEncoder(os.Stdout)
	for answer := range client.Watch(ctx, "/cellmend/", clientv3.WithPrefix(), clientv3.WithRev(1)) {
		if err := answer.Err(); err != nil {
			return err
		}
		var revision int64
		for _, e := range answer.Events {
			revision = e.Kv.ModRevision
			// A value begins with its format's version and its rank, which for these keys is a term. A deletion has neither.
			change, rank := map[string]any{"kind": "revision", "revision": revision, "key": strings.TrimPrefix(string(e.Kv.Key), "/cellmend/"), "rank": nil}, uint64(0)
			if _, err := fmt.Sscanf(string(e.Kv.Value), "1 %16x", &rank); err == nil {
				change["rank"] = rank
			}
			if err := out.Encode(change); err != nil {
				return err
			}
		}
		if revision >= newest.Kvs[0].ModRevision {
			return nil
		}
	}
	return ctx.Err()
}
