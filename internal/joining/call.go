package joining

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/transport/mtls"
)

// callTimeout outlasts an agent's waits for the other agents and for the global store.
const callTimeout = 15 * time.Second

// refusal is an agent's last word, which no other agent or later try would change.
type refusal struct {
	text    string
	retired bool
	// retirement is the operator's word for that.
	retirement *api.Signed
}

func (r *refusal) Error() string { return r.text }

func (r *refusal) Is(target error) bool { return r.retired && target == pki.ErrRetired }

func requestFor(a *api.Application, key *ecdsa.PrivateKey) (*api.JoinRequest, error) {
	request := new(api.JoinRequest)
	request.Application, _ = a.MarshalVT() // it has no type that can fail
	var err error
	if key != nil {
		request.Csr, err = x509.CreateCertificateRequest(rand.Reader, new(x509.CertificateRequest), key)
	}
	return request, err
}

// caller asks agents from a host's address.
type caller struct{ http.Client }

func newCaller(security *tls.Config, source string) *caller {
	dialer := new(net.Dialer)
	if ip := net.ParseIP(machineOf(source)); ip != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: ip}
	}
	return &caller{http.Client{
		Timeout:       callTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			TLSClientConfig: security, DialContext: dialer.DialContext, DisableKeepAlives: true, TLSHandshakeTimeout: callTimeout / 5,
		},
	}}
}

// askAny asks agents in turn, until one answers or refuses for good.
func (c *caller) askAny(ctx context.Context, agents []string, request *api.JoinRequest) (*api.JoinAnswer, error) {
	var failures error
	for _, agent := range agents {
		answer, err := c.ask(ctx, agent, request)
		if err == nil {
			return answer, nil
		}
		if err = fmt.Errorf("%s: %w", agent, err); final(err) {
			return nil, err
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

func final(err error) bool {
	_, refused := errors.AsType[*refusal](err)
	return refused
}

func (c *caller) ask(ctx context.Context, agent string, request *api.JoinRequest) (*api.JoinAnswer, error) {
	body, _ := request.MarshalVT() // it has no type that can fail
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+agent+Path, bytes.NewReader(body))
	if err != nil {
		return nil, &refusal{text: "that is not an address, such as 10.0.1.2:7402"}
	}
	response, err := c.Do(post)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, mtls.MaxMessage)); err != nil {
		return nil, err
	}
	switch text := strings.TrimSpace(string(body)); response.StatusCode {
	case http.StatusOK:
		answer := new(api.JoinAnswer)
		return answer, answer.UnmarshalVT(body)
	case http.StatusForbidden:
		return nil, &refusal{text: text}
	case http.StatusGone:
		told := &refusal{text, true, new(api.Signed)}
		proof, _ := base64.StdEncoding.DecodeString(response.Header.Get(retirementHeader))
		_ = told.retirement.UnmarshalVT(proof) // one that is damaged fails its check
		return nil, told
	case http.StatusServiceUnavailable:
		return nil, errors.New(text)
	}
	return nil, fmt.Errorf("the agent takes no joins (%s): upgrade it", response.Status)
}
