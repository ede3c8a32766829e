package pki

import (
	"crypto/x509"
	"slices"

	"cellmend/internal/config"
	"cellmend/internal/transport"
)

// Operators names the operators' certificates that a configuration asks for. With no person listed, all share one.
func Operators(c *config.Config) (names []string) {
	if len(c.Operators) == 0 {
		return []string{Operator}
	}
	for _, name := range c.Operators {
		names = append(names, string(name))
	}
	return names
}

// UnlistedOperators names those whose certificates still work, though the configuration no longer asks for them.
func UnlistedOperators(c *config.Config) []string {
	creds, err := Load(c.Certs, c.Fleet, Client)
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(Holders(c.Certs), func(name string) bool {
		chain, _ := readCertificates(Paths(c.Certs, name).Cert) // one that can't be read fails below
		peer, err := creds.verify(creds.fresh().roots, chain, x509.ExtKeyUsageClientAuth)
		return err != nil || peer.Role != transport.RoleOperator || slices.Contains(Operators(c), name)
	})
}
