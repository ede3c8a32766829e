package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// credentials loads a holder's certificate as it is now.
func (f *fleet) credentials(holder string) (*tls.Config, error) {
	certs := filepath.Join(f.dir, "certs")
	pair, err := tls.LoadX509KeyPair(filepath.Join(certs, holder+".crt"), filepath.Join(certs, holder+".key"))
	if err != nil {
		return nil, err
	}
	authority, err := os.ReadFile(filepath.Join(certs, "ca.crt"))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	return &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: roots}, nil
}

func (f *fleet) dialStore(ctx context.Context, member string, credentials *tls.Config) (*clientv3.Client, error) {
	members, err := f.ps(ctx, member)
	if err != nil {
		return nil, err
	}
	return clientv3.New(clientv3.Config{Endpoints: []string{members[0].Addr}, TLS: credentials, Logger: zap.NewNop()})
}

// judgeStore replays the global store from its first revision, by the keys in internal/store/doc.go.
func (f *fleet) judgeStore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	operator, err := f.credentials("operator")
	if err != nil {
		return err
	}
	client, err := f.dialStore(ctx, "global-1", operator)
	if err != nil {
		return err
	}
	defer client.Close()
	newest, err := client.Get(ctx, "/cellmend/view/record/", clientv3.WithLastRev()...)
	if err != nil {
		return err
	}
	if len(newest.Kvs) == 0 {
		return errors.New("the global store has no record")
	}
	ranks := map[string]uint64{}
	for answer := range client.Watch(ctx, "/cellmend/", clientv3.WithPrefix(), clientv3.WithRev(1)) {
		if err := answer.Err(); err != nil {
			return err
		}
		var released []string
		var revision int64
		for _, e := range answer.Events {
			// A commit drops its lock in its own revision.
			if e.Kv.ModRevision != revision {
				for _, key := range released {
					delete(ranks, key)
				}
				released, revision = nil, e.Kv.ModRevision
			}
			key := strings.TrimPrefix(string(e.Kv.Key), "/cellmend/")
			if e.Type == clientv3.EventTypeDelete {
				released = append(released, key)
				continue
			}
			var rank uint64
			if _, err := fmt.Sscanf(string(e.Kv.Value[:min(len(e.Kv.Value), 18)]), "1 %x", &rank); err != nil {
				return fmt.Errorf("%s: %w", key, err)
			}
			if shard, ok := strings.CutPrefix(key, "view/record/"); ok {
				lock := ranks["lock/"+shard]
				f.verdict.expect(underLock, lock == rank && rank > ranks[key], "%s: term %d after %d, under lock %d", shard, rank, ranks[key], lock)
			}
			ranks[key] = rank
		}
		for _, key := range released {
			delete(ranks, key)
		}
		if revision >= newest.Kvs[0].ModRevision {
			return nil
		}
	}
	return fmt.Errorf("the watch ended early: %w", ctx.Err())
}
