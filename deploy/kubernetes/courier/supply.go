package courier

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cellmend/deploy/kubernetes/parcel"
	"cellmend/internal/config"
)

// This file gives each node, and the gateways, their Secrets.

// tokenLife is twice the time for which a token is offered.
const tokenLife = time.Hour

// makeTokens gives a token of one use to each node that is no host, and takes it back from each that is.
func (s *shift) makeTokens(ctx context.Context, v *view) error {
	for _, p := range v.places {
		switch e := s.vault.Nodes[p.name]; {
		case p.hosting == nil:
		case p.hosting.Host != "":
			e.Token, e.TokenMade = "", time.Time{}
		case p.hosting.NeedsToken && !p.cordoned && v.overview != nil && time.Since(e.TokenMade) > tokenLife/2:
			token, err := s.cellmend(ctx, "token", "create", "--cell", e.Cell, "--expires", tokenLife.String())
			if err != nil {
				return err
			}
			e.Token, e.TokenMade = string(token), time.Now()
		}
	}
	return nil
}

func (s *shift) ownConfig() (*config.Config, error) { return config.Load(s.configPath()) }

// deliveries returns the content of a node's Secret.
func (s *shift) deliveries(cfg *config.Config, e *enrolment) (map[string][]byte, error) {
	control := parcel.Delivery{Fleet: s.vault.Fleet, Moves: s.vault.Moves}
	host := parcel.Delivery{Fleet: s.vault.Fleet, Moves: s.vault.Moves, Cell: e.Cell, Address: e.Address, Token: e.Token}
	for _, at := range seatsOf(cfg) {
		if at.store == nil && at.cell == e.Cell {
			host.Agents = append(host.Agents, *at.addrs[1])
		}
		switch m := s.vault.Members[at.name]; {
		case at.machine() != e.Address || at.cell != e.Cell:
		case at.store == nil:
			control.Units = append(control.Units, parcel.Unit{Kind: "agent", Name: at.name})
		default:
			control.Units = append(control.Units, parcel.Unit{Kind: "store", Name: at.name, Data: fmt.Sprint(at.name, ".", m.Moves), Store: m.Store})
		}
	}
	var err, failed error
	if len(control.Units) > 0 {
		control.Files, err = parcel.ReadFiles(filepath.Join(s.bundles(), e.Address))
	}
	data := map[string][]byte{}
	for role, delivery := range map[parcel.Role]parcel.Delivery{parcel.Control: control, parcel.Host: host} {
		data[string(role)], failed = parcel.Seal(delivery)
		err = errors.Join(err, failed)
	}
	return data, err
}

// write writes a Secret unless this shift has written the same, and returns its digest.
func (s *shift) write(ctx context.Context, name string, data map[string][]byte) (string, error) {
	digest := parcel.Digest(fmt.Append(nil, data))
	if s.written[name] != digest {
		if err := s.cluster.writeSecret(ctx, name, data); err != nil {
			return "", err
		}
		s.written[name] = digest
	}
	return digest, nil
}

func (s *shift) deliver(ctx context.Context, v *view) error {
	cfg, err := s.ownConfig()
	if err != nil {
		return err
	}
	for _, p := range v.places {
		err = errors.Join(err, s.deliverTo(ctx, cfg, p))
	}
	pick := func(names ...string) map[string][]byte {
		picked := map[string][]byte{}
		for _, name := range names {
			if data, ok := s.vault.Files[name]; ok {
				picked[filepath.Base(name)] = data
			}
		}
		return picked
	}
	_, failed := s.write(ctx, s.Name+"-gateway", pick("cellmend.yaml", "certs/ca.crt", "certs/ca.crl", "certs/client.crt", "certs/client.key", "certs/gateway.crt", "certs/gateway.key"))
	err = errors.Join(err, failed)
	client := pick("certs/ca.crt", "password", "viewer-token")
	for _, name := range []string{"password", "viewer-token"} {
		client[name] = []byte(strings.TrimSpace(string(client[name])))
	}
	_, failed = s.write(ctx, s.Name+"-client", client)
	return errors.Join(err, failed, s.writeLogin(ctx, string(client["password"])))
}

func (s *shift) deliverTo(ctx context.Context, cfg *config.Config, p *place) error {
	data, err := s.deliveries(cfg, s.vault.Nodes[p.name])
	if err != nil {
		return err
	}
	digest, err := s.write(ctx, s.cluster.anchorName(p.name), data)
	if err != nil || p.anchor == nil || p.anchor.Annotations[deliveryAnnotation] == digest {
		return err
	}
	// A kubelet renews a pod's Secrets as soon as the pod changes, and otherwise only after a minute or so.
	return s.cluster.patch(ctx, p.anchor, `{"metadata": {"annotations": {%q: %q}}}`, deliveryAnnotation, digest)
}

// writeLogin lets psql or mysql in the courier's pod reach the gateways with no arguments.
func (s *shift) writeLogin(ctx context.Context, password string) error {
	const mode fs.FileMode = 0o600
	if s.written["login"] == password {
		return nil
	}
	address, err := s.cluster.serviceAddress(ctx)
	if err != nil {
		return err
	}
	authority := filepath.Join(s.dir(), "certs", "ca.crt")
	name, text := ".pg_service.conf", "[cellmend]\nhost=%s\nuser=postgres\npassword=%s\nsslmode=verify-full\nsslrootcert=%s\n"
	if s.Engine == "mysql" {
		name, text = ".my.cnf", "[client]\nhost=%s\nuser=admin\npassword=%s\nssl-mode=VERIFY_CA\nssl-ca=%s\n"
	}
	if err := parcel.WriteFile(filepath.Join(s.Home, name), fmt.Appendf(nil, text, address, password, authority), mode); err != nil {
		return err
	}
	s.written["login"] = password
	return nil
}

// publish tells the running parts of a new configuration or revocation. Joined hosts and the gateways have no other way to learn of it.
func (s *shift) publish(ctx context.Context) error {
	digest := parcel.Digest(slices.Concat(s.vault.Files["cellmend.yaml"], s.vault.Files["certs/ca.crl"]))
	if s.vault.Published != "" && s.vault.Published != digest {
		if _, err := s.cellmend(ctx, "publish"); err != nil {
			return err
		}
		slog.Info("published the configuration")
		s.stirred = time.Now()
	}
	s.vault.Published = digest
	return nil
}
