package kind

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/clientcert"
	"cellmend/internal/hbaline"
)

// maxAuthority is in bytes of DER, and allows some hundreds of revocations. Each shard's spec has a copy.
const maxAuthority = 16 << 10

// ClientCertificates names the PEM files of the authority for a database's clients.
type ClientCertificates struct {
	Authority string `yaml:"authority"`
	Revoked   string `yaml:"revoked,omitempty"`

	// read is what they held.
	read *api.ClientAuthority
}

// ClientCertificates returns nil unless the group's access rules ask for any.
func (b Blocks) ClientCertificates() *ClientCertificates {
	if b.Postgres == nil {
		return nil
	}
	return b.Postgres.ClientCertificates
}

func (c *ClientCertificates) check(access []string) error {
	asks := func(line string) bool {
		rule, err := hbaline.Parse(line, true)
		return err == nil && rule.AsksForCertificate()
	}
	switch {
	case c == nil:
		return nil
	case c.Authority == "":
		return errors.New("name the file of the authority's certificate, as {authority: clients.crt}")
	case !slices.ContainsFunc(access, asks):
		return errors.New("no access rule asks for a certificate: give a hostssl rule the method cert, or the option " + hbaline.VerifyFull)
	}
	return nil
}

// Read comes before the block's Declaration.
func (c *ClientCertificates) Read(read func(file string) (string, error), now time.Time) error {
	blocks := func(file, kind string) (found [][]byte, _ error) {
		if file == "" {
			return nil, nil
		}
		text, err := read(file)
		if err != nil {
			return nil, err
		}
		if found, err = clientcert.Blocks(text, kind); err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		return found, nil
	}
	certificates, unread := blocks(c.Authority, "CERTIFICATE")
	lists, err := blocks(c.Revoked, "X509 CRL")
	if err := errors.Join(unread, err); err != nil {
		return err
	}
	c.read = &api.ClientAuthority{Certificates: certificates, RevocationLists: lists}
	if size := c.read.SizeVT(); size > maxAuthority {
		return fmt.Errorf("the authority and its lists take %d bytes, and the limit is %d: use an authority that signs only for this database",
			size, maxAuthority)
	}
	authority, err := clientcert.Parse(c.read)
	if err != nil {
		return err
	}
	return authority.Expired(now)
}

func (c *ClientCertificates) declared() *api.ClientAuthority {
	if c == nil {
		return nil
	}
	return c.read
}
