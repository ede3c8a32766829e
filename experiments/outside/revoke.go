package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"os"
	"time"
)

// closeLimit is how long docs/security.md lets a revoked certificate's connections stay.
const closeLimit = 5 * time.Second

// probe says whether a connection that was opened earlier is still served.
type probe func() error

// connect opens a connection to one of the lab's processes, which lasts as long as the context.
func (f *fleet) connect(ctx context.Context, p process, credentials *tls.Config) (probe, error) {
	if p.Kind == "global-store" || p.Kind == "cell-store" {
		client, err := f.dialStore(ctx, p.Name, credentials)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = client.Close() })
		return func() error {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			_, err := client.Get(ctx, "/cellmend/view/cells")
			return err
		}, nil
	}
	credentials = credentials.Clone()
	credentials.NextProtos = []string{"cellmend/1"}
	conn, err := (&tls.Dialer{Config: credentials}).DialContext(ctx, "tcp", cmp.Or(p.APIAddr, p.Addr))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	// Under TLS 1.3 a client learns of its refusal only when it reads.
	return func() (err error) {
		for err = conn.SetReadDeadline(time.Now().Add(time.Second)); err == nil; {
			_, err = conn.Read(make([]byte, 64))
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil
		}
		return err
	}, nil
}

func (f *fleet) admits(ctx context.Context, p process, credentials *tls.Config) error {
	served, err := f.connect(ctx, p, credentials)
	if err != nil {
		return err
	}
	return served()
}

// revoke revokes the operator's certificate, and all those of one cell's running parts, under load.
func (f *fleet) revoke(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	servers, err := f.ps(ctx, "global-1", "global-2", "a-store1", "b-store1", "a-agent1", "b-agent1", "a-host1", "b-host1", "s0001")
	if err != nil {
		return err
	}
	old, oldErr := f.credentials("operator")
	other, otherErr := f.credentials("b-agent2")
	if err := errors.Join(oldErr, otherErr); err != nil {
		return err
	}
	revoked, kept := make([]probe, len(servers)), make([]probe, len(servers))
	err = each(servers, func(i int, p process) (err error) {
		if revoked[i], err = f.connect(ctx, p, old); err != nil {
			return err
		}
		if kept[i], err = f.connect(ctx, p, other); err != nil {
			return err
		}
		return errors.Join(revoked[i](), kept[i]())
	})
	if err != nil {
		return err
	}
	if _, err := f.run(ctx, "init", "--dir", f.dir, "--revoke", "operator,c-host1,c-host2,c-agent1,c-agent2,c-store1,c-store2,c-store3,global-3"); err != nil {
		return err
	}
	due := time.Now().Add(closeLimit)
	renewed, err := f.credentials("operator")
	if err != nil {
		return err
	}
	return each(servers, func(i int, p process) error {
		oldErr, newErr := f.admits(ctx, p, old), f.admits(ctx, p, renewed)
		f.verdict.expect(revokedRefused, oldErr != nil && newErr == nil, "%s: the old one got %v, and the new one %v", p.Name, oldErr, newErr)
		sleep(ctx, time.Until(due))
		oldErr, otherErr := revoked[i](), kept[i]()
		f.verdict.expect(revokedClosed, oldErr != nil && otherErr == nil, "%s: the revoked one got %v, and the other %v", p.Name, oldErr, otherErr)
		return nil
	})
}
